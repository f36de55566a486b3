# A timed-out policy change overwrote a later one

Found by an independent model tester, on ca33540.

**Symptom.** A paused writer held a request that relaxed a policy. The client retried elsewhere, and then restored the strict policy. The writer resumed and relaxed it again.

**Cause.** Only loads checked whether their caller had left.

**Fix.** A policy change checks that between each read of the pointer and its compare-and-swap. A proxy that hides the closed connection defeats the check.

**Test.** `RequestIntegrityTest.abandonedPolicyChangeOverwritesNoLaterOne`.

**Cost.** A caller must not half-close the connection of a policy change.
