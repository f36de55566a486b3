# Enforcing the memory limit

`--memory-limit` was a [sum of budgets](reader-memory.md) and a guess for the JVM's native memory. The guess was too low three
times, and each correction came out of the cache. A reader now measures its resident size and shrinks its cache.
All runs used 2 or 6 cores of a shared 32-core VM, with transparent huge pages on request.

## Design

| Chosen | Rejected | Reason |
| --- | --- | --- |
| The cache may use the limit, less 24 MiB, less the resident memory outside the cache | Shrink when the total is too high | A cache that is still filling could use the margin between two samples. |
| Evict the pages of the last regions, whatever their rank | Evict by rank and compact | Garbage is spread over all regions. By estimate, freeing one 8 MiB region would copy 500 MiB. Not built. |
| `MADV_NOHUGEPAGE` and `MADV_DONTNEED` | `MADV_DONTNEED` alone | A fault restored the huge page on the boundary: 10 MiB were resident instead of 9. |
| The sampler releases memory, and the cache thread evicts its pages before its next task | The sampler takes the cache's lock | That lock is unfair, and sampling would stop during the wait. |
| An open `/proc/self/statm` | Parsing `/proc/self/status` | A sample needs no heap and no new descriptor. |
| Only `roost reader` starts the monitor | Every `ReaderServer` does | The warm-up and the tests run several readers in one process. |

The first version compacted into released regions and gave wrong answers. `CacheInterleavingTest` and `PageArenaTest` both caught it.

## Unbudgeted memory

`.ci/checks/memory` attaches an agent to a 512 MiB reader with TLS and a full cache. It allocates 60 MiB over 30 s and then
15 MiB within 100 ms, while 16 clients verify batches and counts. No answer was wrong.

| Cores for the reader, store and clients | Peak RSS, MiB | Cache at the end, MiB |
| --- | --- | --- |
| 2, without the monitor | 567.8 | 152 |
| 2 | 490.6, 489.6 | 73, 80 |
| 2, shared with four busy loops | 491.3 | 77 |
| 6, starting with 120 MiB of cache | 492.3 | 85 |

The test first allowed no refusal. On two cores it failed with and without the monitor, because filling the cold cache overloads the
reader. Its clients now follow retry hints, and it requires answers in every 10 s.

## The margin

These runs logged the sampler's view, and allowed a cache of 50 MiB or more beyond the budgets. Builds shared their cores. Sizes are in MiB.

| Run | Peak outside the cache | Smallest cache | Peak sampled RSS | Largest growth between samples | Slowest release, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| `fault-test --tls --duration 5m --rate 8000 --seed 41` | 367 | 121 | 489 | 4.6 | 358 |
| `bench-overload --seed 11` | 301 | 186 | 488 | 6.3 | 135 |
| The same at 4 GiB | 510 | 3,561 | 4,068 | 5.2 | Under a sample |

The largest growth in any run was 10.5 MiB, with G1 and 600 TLS connections. With Shenandoah it was 8.1 MiB. Samples were 10 ms apart;
the longest gaps were 54 ms beside the busy loops and 367 ms under overload at 4 GiB. Twice a release took over 300 ms while the sampler
ran on time. The suspect is an allocation stall of the cache thread, which was not traced. So the margin holds a whole 15 MiB burst
with no release at all, and 9 MiB more.

## What the cache gets back

The plan gives the cache 32 MiB more than the budgets leave. The smallest limits are unchanged, because a small cache has nothing to return.

The guess was that the cache would keep most of that. At 4 GiB it does, and at 512 MiB with TLS it kept 121-152 MiB instead of 112-120. But a
512 MiB reader with an ahead-of-time cache has about 295 MiB outside its cache, and up to 332 in its first minute, so there the margin uses up the gain.
The command was `bench --scale local --segments 2500 --shrink 2 --readers 2 --rate 20000 --warm-up 30 --duration 70`, with seeds 1-3.
The first two rows alternated, and the third followed them.

| Variant | Misses per check, % | Reported cache capacity, MiB | Peak RSS, MiB |
| --- | --- | --- | --- |
| No monitor, 176 MiB as before | 3.12, 2.91, 3.58 | 170, 170, 170 | 495, 493, 492 |
| Growth every 30 s | 3.35, 3.80, 3.95 | 170, 162, 168 | 488, 481, 483 |
| Growth every 10 s (chosen) | 3.35, 2.72, 3.49 | 172, 178, 178 | 488, 487, 487 |

The runs of the earlier sections grew every 30 s.

## A burst passed the limit

The project's earlier notes predicted this, but their test did not show it. It reproduced when the agent allocated 150 MiB at once, 2 s after
a 512 MiB reader's cache had been filled, on 3 cores. The cause was the sampling interval: the burst used up the margin before or soon after the first sample saw it.

| Interval | Peak RSS, MiB |
| --- | --- |
| 10 ms | 522, 530, 510, 521 |
| 2 ms (chosen) | 500, 508, 504 |
| 1 ms | 509, 498, 499 |

`MemoryMonitorTest.keepsTheLimitThroughAnAllocationOfFourGibPerSecond` simulates the burst. The cost is 500 wake-ups a second instead of 100.

The sampler now also [releases the memory itself](../bugs/native-burst-exceeds-memory-limit.md).
No sampler can give a strict bound, since it may get no CPU time while another thread allocates.

## Not solved

- A burst above the margin can pass the limit if the sampler gets no CPU time.
- Systems other than Linux have no monitor, and the larger cache.
- The planner sizes copies by the largest cache, not the current one.
