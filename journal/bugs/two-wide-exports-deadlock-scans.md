# Two wide exports deadlocked a reader's scans

Found by an independent model tester, in the review of [the hold for a starved scan](wide-export-starves.md).

**Symptom.** Two exports of 250 and 256 operands sent nothing after a count of 3 s, and every large scan got `overloaded` with no bytes in use.

**Cause.** The narrower export came first in the queue. The hold refused it, and the dispatcher took that for a lack of memory, so it stopped before the starved one.

**Fix.** The dispatcher tries the starved waiter first, and skips held ones. There is no hold while the budget is empty, since held requests may have the sibling bytes that the starved one needs.
That second deadlock was found by reading.

**Tests.** `AdmissionQueueTest.twoRequestsThatEachNeedMostOfTheBudgetDoNotBlockEachOther`. b56caad4 removed the hold, and its two tests: requests now start strictly in the order of their tags.

**Cost.** None measured: the starved export of the first case still ends after 22 s.
