# Without owner routing, an overloaded reader was never left

Found by an independent model tester, on b050df6: `roost split --reader A,B` waited for A although B was idle.

**Cause.** `overloaded` is retried at once only on replicas, and a given address never counted as one.

**Fix.** Without owner routing, every given address does.

**Test.** `FailoverTest.retriesAnOverloadOnAnotherGivenReader`.

**Cost.** The second reader may forward the request to the overloaded one. The retry budget bounds that.
