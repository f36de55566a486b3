# A repair long after a restore skipped versions that had been served

Found by an independent model tester, in the review of [skipped version numbers](whole-bucket-restore.md).

**Symptom.** After `repair --object` of a corrupt object, running clients were refused until they restarted.

**Cause.** The segment had no version since the restore, so the repair started its gap after the selected object, as it must for a copy that lacks objects.

**Fix.** It does that only if the latest object is missing. An object that is deleted after the restore still has this effect, because nothing records which objects the copy had.
The other guess would answer `@>=N` without the ids of N after an ordinary restore, so a fix needs a new record from the confirmation. That was not attempted.

**Test.** `VersionGapTest.repairOfAnObjectThatIsCorruptedAfterTheRestoreSkipsNoServedVersion`, and an expected failure for a deleted object.

[A later change](../decisions/failed-read-is-no-rollback.md) ended the losses described here, and replaced the `expectedFailure` tests.
