# Jedis and Lettuce did not send the store's user name without a password

Found by an independent model tester, on 11b557a.

**Symptom.** A client of readers without a token set the user name `roost-store-ID`, as the manual said, and still got the answers of another store.

**Cause.** Jedis 8.0.2 and Lettuce 7.9.0 omit `AUTH` if there is no password. The reader receives nothing that names a store, so it cannot refuse them.

**Fix.** The manual now prescribes a password with the user name. A reader without a token accepts any.

**Test.** `RedisClientsTest.refusesAClientOfAnotherStoreWithAnyPassword` checks the documented settings. The reader did not change.
