# A dry run approved loads that fail

Found by an independent model tester, on b050df6.

**Symptom.** `--dry-run` with a used load id and other content exited with 0 and printed the difference to the original load's base. A removal that conflicts, and an addition to a deleted segment, passed too.

**Cause.** The preview ignored repeats, and dropped an update's start version.

**Fix.** It applies the load's own rules. A repeat has no changes, or fails with `invalid_argument`.

**Tests.** `SegmentLoaderTest.aPreviewOfAUsedLoadIdHasTheOutcomeOfTheLoad` and `aPreviewOfAnUpdateChecksTheVersionsSinceItsStart`.

**Cost.** The preview of an update reads the versions since its start, as the load does.
