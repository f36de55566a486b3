# An iterator ended early after its client was closed

Found by an independent model tester, on b050df6.

**Symptom.** A sender that caught exceptions and called `hasNext()` again got false after 4.7 of 10 million ids.

**Cause.** A request for a page that threw at once left its range in no queue, and an empty queue meant the end.

**Fix.** Such a request is queued as a failed page, which fails every later `hasNext()`.

**Test.** `ResultIteratorTest.pageThatCannotBeRequestedIsNeverTheEnd`.

**Cost.** None.
