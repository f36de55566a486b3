# The restore steps had no target for some replayed rollbacks

Found by the first test of the steps' replay, in 4 of 45 backups that were copied during loads.

**Symptom.** The replayed rollback failed with `version_expired`.

**Cause.** The copy had a later version than the target, so the steps skipped the target's load. But it lacked the target's object or record.

**Fix.** The steps now rebuild the target from an earlier version. No code changed.

**Test.** `BackupRestoreTest.replayWithNewLoadIdsReproducesAdditionsAndRollbacks` follows steps 3 and 4 for additions and rollbacks, and compares every replayed version with its original.
