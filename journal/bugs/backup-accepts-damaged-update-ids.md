# A backup copied corrupt update ids, and omitted missing ones

Found by an independent model tester.

**Symptom.** A full backup replaced the intact copy of a key under `updates/` and exited with 0. In the restored store, every earlier-dated event got `corrupt_data`.

**Cause.** The copier read a corrupt key again without verification, because no repair could mend it. It took a missing key for an expired one.

**Fix.** The copier verifies each key as its kind requires. Missing ids count as expired only below the retention marker, which is copied after them. Any other damage makes the segment keep its previous copy. So that this state can end, `roost repair` now [mends these keys](verify-passes-damaged-update-ids.md).

**Rejected.** Copying the segment with a hole. Later runs would have to remember and retry each hole, and the restore would need a repair.

**Cost.** Such a segment gets no new copy until its repair. Packs of 0.6.0 are extended as they are, so their gaps need one `--full` backup.

**Test.** `BackupSafetyTest.aFullBackupKeepsTheIntactCopyOfDamagedUpdateIds`.
