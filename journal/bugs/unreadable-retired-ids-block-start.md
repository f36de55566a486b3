# Unreadable retired store ids kept a starting server from becoming ready

Found by reading, during the fix of [other unreadable keys](minio-bit-rot-blocks-planner.md). Reproduced with an injected `503 SlowDownRead`, not on MinIO.

**Cause.** Each refresh of the store id reads `members/retired-store-ids/<origin>`, which exists after a restore, and took the 503 for throttling. Ignoring or overwriting the key could revive a retired id, and so give a bound client the ids of a reused version number.

**Fix.** Once `RewritableKey` finds the key unreadable, the server takes the nonces that are both in `members/store-id` and in `members/origin-store-ids/<origin>`. Servers write that record after they have removed the retired nonces.
It counts only if it is no older than the unreadable key, because a restore that keeps modification times keeps the record too. Nothing is overwritten.

Two further changes were needed. Servers never wrote the record in a store that another tool had restored, and now do once the restore is confirmed.
And `RewritableKey` looked only at the first page of `members/`, which may be short.

**What remains.** If no server has read the key between the confirmation of a restore and the damage, there is no record, and a server stays unready with a message that names the key.
Until the key is deleted, nine of ten refreshes fail, which a running server only logs.

**Tests.** `RetiredStoreIdTest.aNewServerGetsTheIdsInUseWhileTheRetiredOnesAreUnreadable` and `aNewServerIgnoresARecordThatIsOlderThanTheUnreadableRetiredIds`.
