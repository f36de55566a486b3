# A timed-out attempt of an addition undid a rollback

Found by an independent model tester, on ca33540.

**Symptom.** A paused writer held an addition. The client retried elsewhere, and then rolled the addition back. The writer resumed and applied it again.

**Cause.** Every attempt of an undone addition counted as a deliberate replay.

**Fix.** A writer drops such an attempt if the rollback follows its start version and its caller has left. The start version alone would not do:
a deliberate replay may carry its first attempt's, and must apply.

**Test.** `RequestIntegrityTest.abandonedAttemptOfAnAdditionUndoesNoLaterRollback`.

**Cost.** One look-up of history links for a replay.
