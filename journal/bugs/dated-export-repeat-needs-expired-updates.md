# The repeat of a dated replacement failed after the update retention

Found by an independent model tester, on 932d20be.

**Symptom.** Every repeat of a published export got `outcome_unknown` once the ids of a later event had expired.

**Cause.** The search for later events ran before anything had looked up the load id.

**Fix.** The look-up comes first, and a load that has won searches nothing. A search that fails under the lock is recorded like any other refusal, or returns the version that another attempt has won.

**Test.** `EventTimeTest.aRepeatedExportNeedsNoLaterUpdate`.

**Cost.** A second look-up of the load id for each dated replacement.
