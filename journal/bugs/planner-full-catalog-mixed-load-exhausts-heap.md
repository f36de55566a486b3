# A reader with a full catalog and many connections exhausted its heap

An independent model tester found it while testing [the heap's parent budget](heap-budgets-exceed-heap.md).

**Symptom.** A 512 MiB planner with 990,000 segments and 15,500 idle connections got wide checks, batches and counts at once.
It exited with `OutOfMemoryError` in one of three runs. In all three, the collector paused it for 30-60% of the time.

**Cause.** A class histogram at the peak showed 88-90 MiB live of 112: about 33 for the catalog, 19 for connections, 11 for the runtime, 7 for the planner's rates, and the rest for budgets at their minimums.
The collector can fill only 103 MiB, so 12 were free after a cycle. And 42% of all allocation was one `Integer` for each cell of each routed batch, including refused ones.

**A wrong guess** was that the share of 0.85 alone was at fault. Every elastic budget was near its minimum already, so a lower share frees almost nothing.

**Fix.** [The decision](../decisions/heap-budget.md#a-full-catalog) has the options and costs.

- Three quarters of a full catalog lie outside the heap.
- Live objects get 75% of the heap.
- `CheckRouter` keeps its routes in a map of primitive keys.

| The tester's load, one run each | Live, MiB | Worst 15-20 s in pauses |
| --- | ---: | ---: |
| Before | 88-90 | 11.3 s |
| The first two changes | 78-80 | 6.7 s |
| All three, and the next bug's fix | 77 | 2.6 s |

The [stress test](../decisions/stress-test.md) then made the same reader exit again, for [another cause](widest-batch-exceeds-its-charge.md), and a long run for [a third](prefetch-jobs-retain-removed-versions.md), which is partly open. [A fourth](planner-large-array-fails-in-a-full-heap.md) is open.

**Test.** `FullCatalogHeapTest` builds the catalog and adds up the planner's heap. It fails without either of the first two changes.
