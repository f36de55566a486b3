# Every later backup shared one corrupt blob

Found by an independent model tester.

**Symptom.** After one inverted bit in the location, seven backups exited with 0. None could be restored, although the store was intact.

**Cause.** A blob was reused if the listing had its key and length.

**Fix.** A run reads and verifies each object and pack before it names it, also those of an interrupted run. A damaged one is copied from the store again, with a warning.

**Rejected.** Comparing ETags misses damage on a disk, and a directory has none. Verifying a sample lets some backups exit with 0 that do not restore.

**Cost.** Each run reads one whole backup from the location. See [the decision](../decisions/durable-key-kinds.md).

**Test.** `BackupSafetyTest.replacesEachCorruptOrUnreadableBlob`, `DamageMatrixTest.damageOfTheLocation`.
