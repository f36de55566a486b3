# The warm-up took an idle reader past its memory limit

**Found** by an independent model tester, in unreleased code. A 336 MiB reader with a million segments peaked at 337-348 MiB without a query. I saw 346 after most of a large catalog had left the heap.

**Cause.** [The sample fleet ran outside the reader's budgets.](warm-up-exhausts-heap.md) `MemoryMonitor` made room for it by shrinking the cache, and could do nothing more once the cache was gone.

**Fix.** The reader ends the warm-up when the monitor has no cache left to release, which is 24 MiB before the limit, or when the heap's budget is exceeded.

| Idle reader | Peak before, MiB | Peak now, MiB | Rounds of 48 now |
| --- | ---: | ---: | ---: |
| 336 MiB, a million segments | 346 | 289-292 | 0 |
| 336 MiB, no segments | 320 | 311-313 | 6 |
| 400 MiB, a million segments | | 359-369 | 48 |
| 512 MiB, a million segments | | 374-377 | 48 |
| 512 MiB, no segments | 324 | 331-332 | 48 |

**Cost.** At the smallest limit a reader starts colder: it had all 48 rounds before.

| Option | Why not |
| --- | --- |
| Reserve the memory in `MemoryPlan` | Takes cache for the reader's whole life, or raises the smallest limit |
| Let the warm-up use half of the monitor's margin | The row without segments would keep its rounds. But one compilation may take the whole margin. |
| The old order for small limits | Needs a threshold, and those readers would lose the faster restart |

**Test.** `WarmUpMemoryTest.warmUpEndsWhenTheReaderHasNoCacheLeftToRelease`, which fails without the fix.
