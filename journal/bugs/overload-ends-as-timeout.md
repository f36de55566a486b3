# Checks and small batches timed out in an overload (partly open)

**Found by** the measurements of [the retry limit](retries-multiply-overload.md) and, for batches, by an independent model tester.

**Symptom.** The Java client failed with `reader_unavailable` after 5 s, instead of `overloaded` with a hint.

**Causes.** A retry of a refused call has only the rest of the timeout, and the client reported its timeout instead of the refusal.
Also, a forwarded part of any batch could [queue for 45 s](cold-batches-time-out.md).

**Fix.** If a refused call times out on a reader that still answers pings, it fails with the refusal, and the message names both.
A reader that stopped after it refused still gives `reader_unavailable`. A forwarded part of up to 1,000 ids or reads is refused
after 2 s. That does not fail a large batch with small parts, because its coordinator sends them again.

One run each, with all processes on three cores of a busy machine:

| Load | Build | Answered | `overloaded` | `reader_unavailable` |
| --- | --- | --- | --- | --- |
| 40,000 cold checks in 5 s on one reader; store latency 80 ms | 11b557a | 26,130 | 10,642 | 3,228 |
| | Fixed | 23,992 | 16,008 | 0 |
| Batches of 333 ids on three operands, beside nine callers of cold 10,000-id batches on three readers; 300 ms and 1 MB/s per connection | 11b557a | 15 | 0 | 10 |
| | Fixed | 15 | 8 | 2 |

**Still open.** A small batch that is never refused can time out. It may wait up to 2 s in each of several queues, and its reads then
queue behind those of large batches. A reader does not know the caller's deadline, and refusing an admitted batch at a fixed age
would fail callers with a longer timeout.

**Failed attempts.** Read budgets that always leave one small batch's share beside two large ones gave 11 answers, 8 refusals and
5 timeouts: the wait only moved to the queue of store reads. Skipping a retry that has less time left than its refusal took was not
built, because 77% of the checks' timeouts followed a refusal without a wait.

**Tests.** `reportsTheRefusalWhenItsRetryTimesOutOnAResponsiveReader` and `reportsTheTimeoutWhenAReaderStopsAfterItsRefusal` in
`HedgedCallTest`. `AdmissionQueueTest.refusesAForwardedPartOfABatchAtTheDelayLimitOfItsSize`.
e349b714 deleted the expected failure of the small batch with the old check path, and it has [no successor](../decisions/known-issue-tests.md#rows-without-a-test).

**Cost.** No more calls are answered than before. A small batch whose part waits for 2 s is refused after its other reads have begun.
