# A last-seen version hides a lost `@>=N`

Found by an independent model tester, in the review of [skipped version numbers](whole-bucket-restore.md).

**Symptom.** A client that has seen the segment since the restore gets an answer for a lost `@>=2`, without that version's ids.

**Cause.** Readers, query loads and the Python client merged minimums with `max`. Across a gap, the higher version does not include the lower one.

A freeze and `publish --from-query` did the same with the operand's current version, and published a wrong audience.

**Fix.** A reader checks both the expression's minimum and the last-seen version, and a query load checks its minimum. An HTTP operand
has room for one, so the Python client first sends a check with the lower one, if a gap may lie between them. That includes a version passed to `record_versions`.

**Tests.** `SkippedVersionTest.lastSeenVersionDoesNotHideASkippedMinimum` and `SkippedOperandTest`. For Python, `test_skipped_versions.py`.

**Cost.** One more request for such a Python query. A store that was never restored has none.
