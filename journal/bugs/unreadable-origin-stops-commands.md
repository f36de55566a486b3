# An unreadable `guard/origin` stopped the commands that change a store

**Found** by an independent model tester, in the review of b07fb211, on MinIO with a damaged disk block.

**How it showed.** MinIO answers 503 for that key. `roost cancel` and `roost policy` failed after 30 s with `store_unavailable`. `gc`, `backup`, `repair` and loads already did. Nothing was lost.

**Cause.** Two users of the key passed on the failure of its read: [the check of each connection](bound-load-mixed-connections.md), and the restore guard.

**Fix.** `StorePin` pins both the origin and the probe key from its first connection, and accepts a later one by either. It never pins a key from a connection that matched none, or else one 503 of the other store would admit that store.
If a read ends its connection, the next ones skip that key for a minute.

The restore guard needs the key's nonce and time. A listing gives the time, and the names under `guard/origin-times/` give the nonces. If exactly one nonce was recorded with that time, the key has not been rewritten since, and the guard continues with it.
That needs no verdict on whether the key is damaged, so it applies at the first failed read. `verify` reports a key that stays unreadable, and `rebuild-catalog` deletes it.

**Rejected.** Treating the key as missing: a restore would go unnoticed during any throttling. Replacing it at once: every writer would restart after a few 503s.

**Remainder.** In a restored store no record has the key's time, so loads still fail until the key is deleted. While the origin is unreadable, stores that were first published in the same second are not told apart.

**Cost.** A listing and one GET for each record, after each failed read of the key.

**Tests.** `UnreadableOriginTest` and `StorePinTest`.
