# A restore that copies only changed keys is not detected (open)

Found by an independent model tester, in the review of [the restore guard](whole-bucket-restore.md).

**Symptom.** After a restore in place by a sync tool, the next publish reuses a version number. A bound client that saw id 7 in
version 2 gets false from the new version 2.

**Cause.** `guard/origin` and `guard/conditions` never change, so such a restore keeps their times.

**Not built.** A rewritten pointer is newer than its version's record and its settings, which are normally written after it. That
could expose the restore. But a collector or policy change that stops between the pointer and the settings leaves the same state,
and would then block the segment's publishes until an operator intervenes.

The restore steps now confirm every restore with `rebuild-catalog --restored`, after which no number is reused. The bug remains
if that step is left out. `tools/known-issues/test_wrong_answers.py` shows both cases.
