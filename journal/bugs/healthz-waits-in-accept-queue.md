# Liveness probes waited behind idle connections

Found by an independent model tester, in the review of an unreleased fix.

**Symptom.** With 2,500 idle connections over the limit, 6 of 6 probes took over 5 s.

**Cause.** Each held a refusal slot for a second.

**Fix.** An idle one is closed after 100 ms while most slots are taken. [closed-without-refusal.md](closed-without-refusal.md) has the design and its cost.

**Test.** `ConnectionLimitsTest.closesIdleExcessConnectionsThatHoldEverySlot`.
