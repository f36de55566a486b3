# Waiting checks with long expressions exhausted the heap

Found by an independent model tester.

**Symptom.** 1,800 HTTP checks of a 62,000-character expression waited for a slow store, and the 512 MiB reader exited with `OutOfMemoryError`.

**Cause.** A waiting check was charged for its cells and lookups only. It also retained the parsed HTTP request, and an expression that the expression cache might have evicted.

**Fix.**

- `RequestHead` keeps the few values that a response needs, and no longer the request. Values of over 256 characters in all are charged to the connection.
- A waiting check pins its expression. Pinned expressions count toward the expression cache's capacity even after their eviction, and a check whose expression does not fit is refused.
- A check is charged for versions that it does not share with its expression, and a scan for every operand of its expression.
- A delayed refusal drops its expression.

**Rejected.** Charging each check for its expression would admit only about 30 concurrent misses of one wide rule, and would roughly halve those of an ordinary one, although all share one copy.

**Cost.** A check that waits takes the expression cache's lock twice. A cached check pays nothing.

**Tests.** `CheckEngineTest.waitingChecksAreChargedForEachDistinctExpression`, `ExpressionCacheTest.aPinnedExpressionCountsAfterItsEviction` and `RequestHeadTest`.
