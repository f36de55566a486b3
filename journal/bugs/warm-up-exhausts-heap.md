# The warm-up exhausted the heap of a restarted reader

**Found** by an independent model tester, in unreleased code. A 512 MiB reader with a disk cache, a million segments, 40,000 saved rates and `--warm-up 15` exited with `OutOfMemoryError` before any query, in four of five starts.

**Cause.** Since [the new start order](../decisions/restart-under-load.md), the sample fleet runs beside the real reader. `HeapBudget` had no holder for it, and gave the same bytes to the cache's index.
Class histograms of an idle reader showed 12 MiB of live objects before the warm-up, and at most 38 during it. So the sample fleet holds 26 MiB.

**Fix.** `WarmUpSchedule` charges those 26 MiB as a fixed holder, from before the first plan until the sample fleet has closed. The elastic budgets shrink as they do for connections.
If even their minimums do not fit, the reader ends the warm-up and logs that. It decides at every maintenance tick, because the planner's rates arrive during the warm-up.

| Option | Why not |
| --- | --- |
| The old order | A restarted fleet opens its ports 3 s later. |
| A threshold on `--memory-limit` or on the segment count | The budget already knows what the catalog, the rates and the connections hold. |
| A smaller sample fleet | It would only move the failure. |

**Cost.** A 512 MiB reader's index has a lower limit during the warm-up. If the index is full, the reader can become ready with fewer small segments loaded. I did not measure that.
The 26 MiB are a constant, which must follow a change of the sample traffic.

**Tests.** `WarmUpMemoryTest.warmUpTakesHeapFromTheElasticBudgetsAndEndsIfTheyHaveTooLittle` and `WarmUpScheduleTest.endsTheRoundsIfTheHeapHoldsOnlyTheReader` fail without the charge.
The tester's script passes with the fix, **but also just before it**: after 27a54bfc had moved most of a large catalog off the heap, none of three starts at 512 MiB and three at 400 MiB crashed, on busy cores.
The cause remained, and [still showed in resident memory](warm-up-passes-memory-limit.md).
