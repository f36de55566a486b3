# A location accepted a snapshot of its store's disks

Found by an independent model tester, in the fix of [another store with the same URL](backup-location-accepts-other-store.md).

**Symptom.** Staging was a disk snapshot of production on another endpoint, and inherited its backup job. Its backup exited with 0. Production then seemed to have lost a version, so its backups kept staging's segment, and a restore gave 3 ids instead of 1,000.

**Cause.** An equal `guard/origin` was accepted at any address, so that one store could be reached through several endpoints. A snapshot has the same key and time.

**Fix.** The address must equal the latest manifest's, whatever the origin. A manifest of 0.6.0 names none, and is compared by history as before.

**Rejected.** Comparing histories: a snapshot that has taken loads continues the backup as well as the original does. A probe key: a backup may only read the store. Contacting the recorded endpoint: it would send credentials to an address that a file in the location names.

**Cost.** A job that reaches its store through another first endpoint is refused, with both addresses in the message, until it names the earlier one or a new location.

**Test.** `BackupSafetyTest.refusesAnotherStoreWithTheSameUrl`. The assertion that a second endpoint is accepted was this bug, and is now the opposite.
