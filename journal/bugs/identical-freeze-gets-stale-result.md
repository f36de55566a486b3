# A freeze got the result of an earlier one

Found by an independent model tester, in the review of an unreleased fix.

**Symptom.** A freeze without a load id returned a version that held an id whose opt-out had been acknowledged.

**Cause.** It was taken for a resend of a slow identical request, which had read older operands.

**Fix.** A shared result needs the same operand versions. [load-start.md](../decisions/load-start.md) has the design and its cost.

**Test.** `RequestIntegrityTest.identicalFreezeDoesNotShareTheResultOfOtherOperandVersions`.
