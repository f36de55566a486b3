# A load committed after its repeat had got `conflict`

Found by an independent model tester, in the review of an unreleased fix.

**Symptom.** A repeat during an outage exited with 3, and the first attempt then committed.

**Cause.** The repeat had no proof of its start, and lowered the load id's recorded start.

**Fix.** The first record holds for all attempts. [load-start.md](../decisions/load-start.md) has the design and its cost.

**Test.** `LoadStartTest.repeatWithoutAProofStartsNoEarlierThanItsFirstAttempt`.
