# A repair without pointer and settings revived skipped versions

Found by an independent model tester, in the review of [skipped version numbers](whole-bucket-restore.md).

**Symptom.** After a restore with `repair --object`, and a later loss of the pointer and the settings, redelivered additions put 30 removed ids back.

**Cause.** The first repair's gap covered numbers that have records. The second inferred the gap from those records, so each replayed load id had two versions.

**Fix.** The first repair's record notes where its gap starts.

**Test.** `VersionGapTest.repairSkipsTheVersionsWhoseObjectsTheCopyLacks`.

**Cost.** One GET for each gap in a repair. The bug returns if that record is lost too.
