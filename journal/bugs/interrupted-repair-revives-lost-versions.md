# The repeat of an interrupted repair revived lost versions

Found by an independent model tester.

**Symptom.** After a restore, `repair --object` was killed before it wrote the pointer, and was repeated. `@>=3` was then answered without the id that the lost version 3 had added.

**Cause.** A repair started its [gap](whole-bucket-restore.md) after the selected object only if no number from the floor on was in use. The first attempt's upload had that number.

**Fix.** It compares the latest version with a known content instead. If that upload is itself selected, the gap starts at 1, because nothing records its source.
A [later repair](repair-revives-skipped-versions.md) finds the note about the gap behind the interrupted attempts' lost numbers.

**Test.** `VersionGapTest.repeatOfAnInterruptedRepairSkipsTheVersionsWhoseObjectsTheCopyLacks`.

**Cost.** A repair makes one more GET for each of those numbers. A segment that 9157ec8 repaired in this way keeps its short gap.
