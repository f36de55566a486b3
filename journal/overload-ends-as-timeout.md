# Checks and small batches time out in an overload (open)

**Found by** the measurements of [the retry limit](retries-multiply-overload.md) and, for batches, by an independent model tester.

**Symptom.** The Java client fails with `reader_unavailable` after 5 s, instead of `overloaded`. One run each, with all processes on
three cores and a store latency of 80 ms:

| Load | Answered | Refused | Timed out |
| --- | --- | --- | --- |
| 40,000 cold checks in 5 s on one reader | 35,501 | 2,737 | 1,762 |
| Batches of 333 ids on three operands, beside six callers of cold 10,000-id batches on three readers | 28 | 0 | 3 |

**Cause.** Every timeout followed a refusal of the same call. The client starts a retry until its deadline, and the reader admits it
without knowing how much time is left. Also, a forwarded part of any batch may [queue for 45 s](cold-batches-time-out.md).

**Not fixed.** A reader needs the deadline in the request, which changes the protocol. These smaller options were not built:

- Reporting the earlier refusal would change a documented error code, and hide a reader that stopped after it refused.
- Skipping a retry that has less time left than the refusal took would miss the 77% of the checks' timeouts whose refusal needed no wait.
- A shorter delay limit for small parts would fail large batches, whose parts are small in a large fleet.

**Tests.** `HedgedCallTest.expectedFailureReportsSlowRefusalsAsOverload` and
`AdmissionQueueTest.expectedFailureForwardedPartOfASmallBatchLeavesTheQueueWithinTheCheckTimeout`.
