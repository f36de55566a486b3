# The repair of a segment that a restore had omitted could not be repeated

Found by an independent model tester, in [that new repair](read-fault-discards-intact-backups.md), before any release.

**Symptom.** After an interruption, the next repair failed or lost the policy. After `roost cancel`, it printed `intact` for a segment without ids.

**Cause.** The segment was restored only if it had neither a pointer nor a record, and the interrupted run had written records.

**Fix.** Records up to the copy's version no longer count, since the catalog shows that the store never served them. A pointer without versions now fails the repair, with the two keys to delete.

**Not built.** Merging that pointer's aborts and policy with the backup's.

**Test.** `RepairFromBackupTest.aRepairAddsASegmentThatTheRestoreCouldNotRead`.
