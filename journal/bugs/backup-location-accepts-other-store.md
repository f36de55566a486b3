# A location accepted another store with the same URL

Found by an independent model tester.

**Symptom.** Staging and production were both `s3://roost`, on two servers. Seven backups of staging exited with 0 and rotated production's away.

**Cause.** The head held only the URL.

**Fix.** A manifest names the store's endpoint and the nonce and time of `guard/origin`. A store needs that address ([at first](backup-location-accepts-disk-clone.md) the origin sufficed). With another origin it also needs a record in common with the backup, as after a restore in place. For a manifest of 0.6.0 the record suffices. The check precedes the first write.

**Rejected.** The store id: only servers create it. The origin alone: its loss would end all backups. The history alone: staging is often a restored copy of production.

**Remainder.** A restored copy behind the same endpoint string, such as `localhost` on two machines, looks like a restore in place. Both are `roost restore` into an empty prefix with the recorded URL and endpoint: a new origin, a version floor, and the backup's history.
They differ only in whether the original still runs elsewhere, which no reply shows. The resolved IP address is the same for `localhost`, and changes for one store. Refusing both would end the backups of a store just after its restore.

**Cost.** A store that moves to another server needs a new location.

**Test.** `BackupSafetyTest.refusesAnotherStoreWithTheSameUrl` and `acceptsItsStoreWithANewOriginAndAfterARestoreInPlace`.
