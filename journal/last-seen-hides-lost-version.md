# A last-seen version hides a lost `@>=N` (open)

Found by an independent model tester, in the review of [skipped version numbers](whole-bucket-restore.md).

**Symptom.** A client that has seen the segment since the restore gets an answer for a lost `@>=2`, without that version's ids.

**Cause.** `RequestedVersions.getConstraint`, `Expression` and the Python client merge minimums with `max`. Across a gap, the higher version does not include the lower one.

**Not attempted.** The reader would have to check both numbers, and the Python client needs a way to send both.

**Test.** `SkippedVersionTest.expectedFailureLastSeenVersionDoesNotHideASkippedMinimum`.
