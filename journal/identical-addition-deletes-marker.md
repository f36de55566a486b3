# An answered request deletes the marker of an identical one (open)

Found by an independent model tester, in the review of the [markers](load-start.md#repeats).

**Symptom.** Two callers sent the same addition without a load id, and one lost its response. After a removal, its copy added the id back.

**Cause.** Identical requests share one marker, and the first received response deletes it.

**Not attempted.** A copy and a new request are equal in every byte, so the writer cannot tell whether a response settled the unanswered one. Keeping
the marker for a minute would narrow it, but would refuse a deliberate addition after each retry and removal.

**Test.** `RequestIntegrityTest.expectedFailureCopyAfterAnAnsweredDuplicateAddsNoIdBack`.
