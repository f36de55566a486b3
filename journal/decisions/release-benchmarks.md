# The benchmarks of 0.6.0 beside 0.5.0 and the first version

**Problem.** The manual's figures for `local` and `rack` predated 0.3.0, the comparison with Valkey lacked 0.5.0, and `dense` had never run.
All runs below are from otherwise idle 32-core AMD EPYC VMs, one for each of: Valkey, `local` beside 0.5.0, and the rest. No answer was wrong or stale.
"Wait" is the time that the VM's cores waited for the host's during a run. The commands are in [the manual](../../docs/benchmarks.md); `local`, `dense` and `rack` also had `--echo-duration 3`, except on 61f1968.

## Cached checks

One driver, that of 6f2a82e1, ran both releases' readers in turn. The figures are CPU time in ns an id, with Valkey's of the same run in parentheses. Each case is measured for only 2 s.

| One reader, native | 0.5.0 | 6f2a82e1 |
| --- | --- | --- |
| Shuffled batches | 1,748 (1,724), 1,596 (1,907), 2,453 (1,994) | 152 (1,656), 159 (1,693), 200 (2,114) |
| Batches in id order | 341 (1,078), 427 (1,097), 432 (1,089) | 38 (948), 35 (968), 77 (1,671) |
| Single checks | 1,639 (2,891), 1,873 (3,010), 2,580 (3,228) | 226 (2,734), 260 (3,282), 454 (4,536) |
| Their rate, thousand/s | 655 (316), 589 (308), 439 (283) | 2,947 (347), 2,463 (289), 1,641 (194) |
| At 1,500 checks/s, µs | 120 (37), 123 (40), 155 (40) | 63 (33), 85 (35), 133 (40) |
| Wait, s | 0.5, 0.9, 1.1 | 0.4, 0.5, 23.5 |

Single checks take at most a tenth of Valkey's CPU time, but reach only 8.5 times its rate, because [the reader is not the limit](merged-checks.md#later-merging-behind-a-queue-of-frames).

## `local`

Each commit ran with its own driver, on seeds 9111-9113. 0.5.0 and 6f2a82e1 alternated; 61f1968 ran on another VM, between the runs of the next two sections.

| | 61f1968 | 0.5.0 | 6f2a82e1 |
| --- | --- | --- | --- |
| p50, ms | 0.24, 0.26, 0.24 | 0.21, 0.18, 0.18 | 0.17, 0.18, 0.18 |
| p99, ms | 3.26, 2.74, 2.10 | 2.56, 1.66, 1.49 | 1.62, 1.95, 1.59 |
| p99 of the worst 10 s | 3.81, 3.28, 2.27 | 2.66, 1.96, 1.62 | 1.67, 2.26, 1.94 |
| The idle echo's p99 | | 2.32, 1.08, 0.85 | 1.66, 0.87, 0.76 |
| Misses, % | 0.76, 0.72, 0.62 | 0.55, 0.53, 0.52 | 0.69, 0.69, 0.64 |
| Lowest possible for that cache | 0.30, 0.29, 0.31 | 0.44, 0.40, 0.43 | 0.53, 0.49, 0.48 |
| Cache, MiB | 212 | 178, 181, 180 | 164, 164, 170 |
| Reader CPU, µs a check | 42.8, 45.2, 42.5 | 42.8, 39.1, 38.1 | 39.7, 44.4, 39.5 |
| Checks failed in the cold start | 339,102, 259,984, 237,301 | 29,595, 0, 0 | 109,871, 1,554, 1,530 |
| Wait, s | 11, 3, 16 | 205, 1, 1 | 32, 1, 2 |

**This workload is no better than on 0.5.0, and its misses and cold start are worse.** The cache is 10-17 MiB smaller, which raises the lowest possible misses by 0.05-0.09 of the 0.12-0.17 points.
The [larger heap](reader-heap-at-peak.md) is the likely reason; it was not tested alone. Nothing merges or batches at 12,500 single checks/s a reader, so the gains of the first section do not show.

## `dense`, on 3d71b9d1

| Seconds 70-90 | Seed 9121 | 9122 | 9123 |
| --- | ---: | ---: | ---: |
| p50, ms | 1.5 | 1.0 | 0.70 |
| p99, ms | 545 | 498 | 3.6 |
| p99.9, ms | 1,311 | 1,278 | 6.6 |
| The loaded echo's p99 and p99.9 | 6.2, 10.2 | 4.9, 8.9 | 3.5, 7.4 |
| Misses of memory, % (lowest possible 0.56-0.61) | 6.3 | 5.7 | 1.2 |
| Store reads, % of the checks | 0.003 | 0.000 | 0.000 |
| Cores of readers and drivers | 13.3, 15.4 | 11.3, 17.5 | 9.2, 19.4 |
| p99 of each 10 s from second 30 to 70, ms | 198, 1,630, 725, 414 | 34, 54, 2,056, 1,303 | 21, 142, 127, 266 |
| Checks failed in the warm-up, millions | 3.25 | 2.18 | 2.26 |
| Wait, with the run of `rack`, s | 70 | 110 | 32 |

The target is met in one run of three. In the other two the disks answered five times as many checks, and the store almost none. Every run got slower again after second 40, so this is not only the cold start's tail.
The replacement of a global segment each minute, or a change of placement, could do that; neither was examined. The runs are too short to say whether it recurs, and they use 29 of the 32 cores.

## A restart of all at `rack`, on 3d71b9d1

| | Seed 9131 | 9132 | 9133 |
| --- | --- | --- | --- |
| p99 in seconds 23-43, before it, ms | 5.4 | 6.7 | 4.7 |
| Failed checks | 337,744 | 474,271 | 315,998 |
| Last failure, s after the last port | 9 | 12 | 8 |
| Misses and failures under 1%, s | 15 | 18 | 16 |
| Reads of the three global segments | 5.4, 4.7, 2.1 | 3.7, 3.8, 4.2 | 3.1, 2.0, 3.3 |
| Checks failed in the first start | 1,121 | 267 | 998 |

0.5.0 was not run again. In three earlier runs on idle cores (`--seed 512 --warm-up 55 --duration 110 --scenario restart@75`, with no limit for each reader), it was not ready within 90 s of SIGTERM and failed about 2.4 million checks.
