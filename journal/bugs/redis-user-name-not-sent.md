# node-redis 6 and redigo accepted another store despite their user name

**Found by** an independent model tester, while the bugs of 0.6.0 were being fixed. Configured as the manual said, they read an opted-out id as absent after another store's reader took the address.

**Cause.** They send no user name without a password, and the manual demanded one only for Jedis and Lettuce. The reader then sees a client that [names no store](resp-foreign-store.md).

**Fix.** The manual demands a password with every library, and says that go-redis 5 cannot name a store. A reader cannot tell that a name was left out.

**Test.** `RedisClientFaultTest.aLibraryWithAPasswordSendsTheUserNameThatNamesItsStore`, for every safe library. **Cost.** None.
