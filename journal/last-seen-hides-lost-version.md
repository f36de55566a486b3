# A last-seen version hides a lost `@>=N` (open for Python)

Found by an independent model tester, in the review of [skipped version numbers](whole-bucket-restore.md).

**Symptom.** A client that has seen the segment since the restore gets an answer for a lost `@>=2`, without that version's ids.

**Cause.** Readers, query loads and the Python client merged minimums with `max`. Across a gap, the higher version does not include the lower one.

A freeze and `publish --from-query` did the same with the operand's current version, and published a wrong audience.

**Fix.** A reader checks both the expression's minimum and the last-seen version, and a query load checks its minimum. The Python client
still writes only the higher one into the expression. It needs a way to send both, which was not attempted.

**Tests.** `SkippedVersionTest.lastSeenVersionDoesNotHideASkippedMinimum` and `SkippedOperandTest`. The Python client's `test_skipped_versions.py` shows the remainder.
