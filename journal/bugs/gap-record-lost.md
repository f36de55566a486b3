# A second repair revived the versions that a restore had lost

Found by an independent model tester.

**Symptom.** `repair --object` had put versions 2 to 4 in a gap. The pointer, the settings and that repair's record were then lost. After a second repair, `@>=3` was answered without
the id of version 3, also with its tag, and a redelivered addition put a removed id back.

**Cause.** The gap's start was in those three keys only, because a record gets its second copy when it leaves the pointer. The repair read a missing record as one without `gap_after`.

**Fix.** A record with `gap_after` gets its load key at once, and the second repair restores it from there. If that copy is lost too, and the restore may have damaged the segment,
the gap starts at 1: no earlier number is known to be an ancestor. A segment that the restore found intact keeps its numbers.

Failing that second repair was rejected. The current object is intact, and the operator knows no more about the gap than the store does.

**Tests.** `VersionGapTest.secondRepairRecoversTheLostRecordOfTheFirst`, `secondRepairRevivesNoVersionWithoutAnyCopyOfThatRecord` and `lostRecordAfterTheRestoreOfAnIntactSegmentSkipsNoEarlierVersion`.

**Cost.** One write for such a repair. Without both copies, saved versions from before the restore get `version_expired`, and the lost record [undoes the load ids](redelivery-after-repair.md).
