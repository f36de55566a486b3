# The first cold starts at the full rate

Smoke scale passed at once. The first `send` run at `local` scale, 100,000 checks/s into 8 cold readers, did not.
All runs are single, on a 32-core machine shared with other work, so they show failures and not speed.

| Commit | Load average | Result |
| --- | ---: | --- |
| c292dc2 | 49-133 | All 8 readers died of `OutOfMemoryError` in under a minute. One reached 521 MiB of RSS. 25,589 of 30 million checks were answered. |
| 2d614df, with prefetch | 63-73 | 5 readers died within 45 s. Peak RSS 546 MiB. |
| 61f1968, with the three fixes | 84-204 | Valid. No reader died, peak RSS 504 MiB. 5.8 million checks failed in the first 110 s, and none after. |

The causes:

1. **Page tables escaped the metadata budget.** A live heap histogram a few seconds after the start showed 753 tables
   holding 57 MB of an 80 MB heap. Fixed in a80567a.
2. **The compiler's native memory** pushed RSS over the limit. Fixed in 7211956, which also enlarged the heap.
3. **Client retries had no limit.** By the code, a refused check was retried every 100-150 ms for 5 s, about 40 times,
   and each timeout cost its own system call. The driver stayed at its limit of 500,000 unanswered checks. cf06826
   adds exponential backoff, paces retries to 20,000/s, batches cancellations and drops expired calls. A token bucket
   fed by replies was rejected without being built: a short store outage earns no tokens, so it would fail checks
   that pacing merely postpones.

The fixes were measured only together. Still open at 61f1968: each reader's member list changed 19-36 times during the
run although no reader stopped. A runnable thread got about a fifth of a core then, so silence detection probably
took busy peers for dead ones, and each change moves partitions to readers that have not cached them.

## Warm-up and ahead-of-time cache

A cold start is limited by CPU time, and the compilers take about a third of the readers' share. Readers now exercise
two temporary readers before they open their port, and start from an ahead-of-time cache if one exists.

The warm-up alone was useless: on three cores it completed none of its rounds in 4 s, because loading classes
took all of it. With the cache it completes 15-31 of 48 rounds on three cores, but 0-4 on one. JDK 25 caches
profiles and no compiled code, so 4,700 methods still go through C1, which takes 2 s.

The runs below have 3 readers, the store and the driver on 3 cores of a busy VM, with 1,500 segments and 4,500
checks/s for 15 s. Each figure is one run, and identical runs differ by a factor of four.

| Variant | Failed of 67,700 checks | p50, ms |
| --- | ---: | ---: |
| No cache, no warm-up | 17,744 | 3,162 |
| Cache and 5 s of warm-up (chosen) | 603 | 69 |
| Cache, the whole warm-up, which took 10 s, and `Tier2InvokeNotifyFreqLog=8` | 0 | 4.6 |
| Chosen, with `Tier2InvokeNotifyFreqLog=8` | 6,012 | 1,262 |
| Chosen, with huge pages, a pre-touched heap and one learning cycle of the collector | 856, 3,831 | 51, 631 |
| The last, without the cache's profiles | 2,976, 9,342 | 257, 2,785 |
| The same with profiles, and less inlining (`FreqInlineSize=100`, `C1MaxInlineSize=20`) | 356, 1,541 | 38, 30 |
| Chosen, with huge pages, a pre-touched heap and no class unloading | 218 | 16 |

Less inlining was not measured on counts, and without class unloading the code cache might only grow, so neither is on.

The profiles had a trap. With them, a method that the training run did not compile needs 100 times the usual calls to
leave the interpreter (`Tier0ProfileDelayFactor`). A profile showed forwarding and request signing interpreted throughout a
cold start. The factor is now 1, and the training run starts five cold fleets with 400 segments each.

Larger runs, with 4 s of warm-up and `Tier2InvokeNotifyFreqLog=8`, still fail checks:

| Run | Failed checks | Recovery |
| --- | ---: | --- |
| `local` on 13 cores, f3adcc0's readers | 2,861,953 | Failures until second 50 |
| `local` on 13 cores, with the cache and all other changes since f3adcc0 | 992,707 | None after second 20 |
| The latter with 8 cores and 12,000 checks/s, first 10 s | 51,138 | Not measured |

The four `dontinline` commands that named Roost's own methods are gone. After 60 s of `send`, no compilation had
reached the 24 MiB limit that they were meant to avoid.

`RoostClient.warmUp` does the same for a sender's JVM. Its effect was not measured.
