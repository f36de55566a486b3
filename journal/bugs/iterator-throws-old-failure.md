# An iterator failed long after an outage had ended

**Found by** an independent model tester, by reading. It was reproduced only in the unit test.

**Cause.** `ResultIterator` reads 24 pages ahead. One that failed in an outage of over 5 s kept its failure until a slow
consumer reached it.

**Fix.** A page that has failed before its turn is requested once more, on the same versions.

**Test.** `ResultIteratorTest.requestsAPageAgainThatFailedBeforeItsTurn`.

**Cost.** In a lasting outage, the failure can come one timeout later.
