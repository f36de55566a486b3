# After a restore, query commands refused every new segment

Found by an independent model tester, in the review of [skipped version numbers](whole-bucket-restore.md).

**Symptom.** `roost count` and the other query commands failed with `version_not_found` for version 1.

**Cause.** They send `@>=1` to find a new segment at once, and the gap of a new segment starts at 1.

**Fix.** Readers accept any version for `@>=1`. Changing the commands would have left installed ones broken.

**Test.** `SkippedVersionTest.minimumOfOneAcceptsASegmentThatStartsAtTheFloor`.

**Cost.** A saved `@>=1` does not detect that the restore lost the whole segment.
No reader can fix that: a lost segment leaves the same bytes as one that never existed, and the saved minimum is the same request as that of the installed commands.
For the same reason, the history of a segment that was created after a restore shows version 1 as `lost`.

**Later.** d46e5d67 added `name@latest`, which is another request than a saved minimum. The tests are now `latestFindsAnUnpolledSegmentThatStartsAtTheFloor` and `minimumOfOneIsRefusedIfTheRestoreLostTheWholeSegment`.
