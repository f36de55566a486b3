# Consecutive loads conflicted on a fast store

Found by an independent model tester, in the review of an unreleased fix.

**Symptom.** A new writer's first load conflicted with another machine's previous one in 12 of 12 runs.

**Cause.** A load of a few milliseconds is too short to prove that it came first.

**Fix.** Wall clocks order such a load if it is read promptly. [load-start.md](../decisions/load-start.md) has the design and its cost.

**Test.** `LoadStartTest.coldWriterOrdersLoadsOnAStoreWithoutLatency`.
