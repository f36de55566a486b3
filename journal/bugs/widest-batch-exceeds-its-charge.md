# Two of the widest batches made a reader exit

The first two runs of the [stress test](../decisions/stress-test.md) found it. In each, the planner exited with `OutOfMemoryError` within 40 s.

**Cause.** In the heap dump, pending checks held 26 MiB and their loads 4, against a budget of 3-9.
A batch of 10,000 ids on 256 uncached operands listed 2.56 million rows, and started all its loads at once, each with a copy of the ids: up to 21 MB.
Admission charges any request at most 5/8 of its budget, so that the widest one fits. That hid the excess, once for a client's batch and once for a peer's.

**Fix.** The cap stays, and the batch is smaller. `Lookup` keeps the rows after its first 256 as a bitmap, and `PendingCheck` loads 131,072 ids at a time, as it already limited its peer requests.
Charging the real size would have refused a batch within the documented limits.

**Cost.** An uncached batch of 10,000 ids reads at most 14 operands at once, so 256 take about 19 round trips to the store. That was not timed.

**What remains.** By the arithmetic, the widest batch still holds 3-5 MB, which exceeds its charge. If each of its operands is spread over 40 readers or more, its rows are lists again, of 5-20 MB.

**Tests.** `aWideBatchLimitsTheIdsThatItLoadsAtOnce` and `aLookupOfTheLargestBatchTakesAboutOneBitForEachId` in `CheckEngineTest`.

An independent model tester then timed the cost: a cold batch of 10,000 ids on 256 small operands took 2.2-2.3 s at a store latency of 100 ms, against 0.6 s before.
