# A reader with a full catalog and many connections can still exhaust its heap (open)

An independent model tester found it while testing [the heap's parent budget](heap-budgets-exceed-heap.md). A 512 MiB planner with 990,000 segments and 15,500 idle connections got wide checks, batches and counts at once.
It exited with `OutOfMemoryError` in one of three runs, on shared cores. In all three, the collector paused it for 30-60% of the time.

No heap dump was taken. 88-93 MiB of 112 were live after a full collection, while `HeapBudget` plans for up to 95, so that share is probably too high. The planner's copy of its rates, up to 11 MiB, is not charged either.

No fix was attempted. A lower share shrinks the cache's index further, so it needs a timed run of `peak-local`. It has no test, because it depends on the collector's speed.
