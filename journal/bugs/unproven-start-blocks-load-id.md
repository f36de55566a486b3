# A load id conflicted for ever after an outage

Found by an independent model tester, in the review of an unreleased fix.

**Symptom.** After a 5 s outage, every repeat of `publish-all --load-id` conflicted without a competitor.

**Cause.** A process without a proof recorded start version 0.

**Fix.** It accepts a version that both the wall clocks and the store's clock call older. [load-start.md](../decisions/load-start.md) has the design and its cost.

**Test.** `LoadStartTest.newProcessReplacesAnOldVersionAfterAnOutage`.
