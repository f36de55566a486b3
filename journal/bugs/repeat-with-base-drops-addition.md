# The advised repeat waived a guard

Found by an independent model tester, on b050df6.

**Symptom.** After exit code 5, the repeat with the advised `--base` and a regenerated input dropped an added id.

**Cause.** A named base waives the guard after additions, and it was the only way to keep the start.

**Fix.** The load id now keeps the start, so the message advises only that. A generated id ends in its start version, because the store may
be unreachable when it is needed. For callers that follow the old manual, a base that equals the start of an attempt without one waives
nothing.

**Tests.** `LoadStartTest.baseOfAnUnknownOutcomeWaivesNoGuard`.

**Cost.** One GET for a load with a base and a load id. After a refusal, `--base` overrides the guard only with a new load id.
