# Java checks kept returning to readers that had lost the store

Found by an independent model tester, on b050df6.

**Symptom.** With two of four readers cut off from the store, 15% of checks failed. Without owner routing, one of two failed 40%.

**Cause.** The client avoided such a reader only among a partition's replicas and standby. Every other check needed immediate retries, which emptied the retry budget.

**Fix.** `Router` skips up to 9 readers that have reported `store_unavailable` in the last second, in both routing modes. If all have, it keeps its first choice.
Both reproductions then answered 15,000 of 15,000 checks.

**Wrong guess.** Readers seemed to need free retries past such a peer as well. A test forbids that on purpose, and the reproductions pass without it.

**Test.** `FailoverTest.selectsEveryOtherReaderBeforeOneThatHasLostTheStore`.

**Cost.** One more volatile read for each check. For a second after an outage, a check can go to a reader that has to forward it.
