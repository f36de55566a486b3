# The benchmark of the peak target

**Problem.** The target rose to a million segments of many tenants, with wide expressions, batches and constant publishes, judged by
the worst 10 seconds. `send` has none of those: three operands, single checks and a publish every 6 s. Commits 129e3a1e and 7f765537 add
the workload `tenants` and the scales `dense`, `peak-local` and `peak`.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| What is a check in a batch? | Each id has its batch's latency. | Percentiles over calls. Batches are half of the ids but 0.18% of the calls, so they would never reach a p99. |
| How does the oracle follow additions and removals? | Each version changes its predecessor. The changes come from a seed, on demand, into one map from id to version. | The earlier model, in which each version inverted 16 ids of version 1. No step between two such versions is a pure addition. |
| Several drivers | Threads of one process, each with its own clients | Processes. Only the process that publishes knows the acknowledgements, so the others could not detect stale answers. |
| The ids of `peak-local` | An eighth of the standard space, as its readers have an eighth of the memory. The median cardinality then gives 20.2 GiB. | The whole space: 20 GiB over 200,000 segments would leave nearly all of them sparse. |
| Who publishes? | The driver, unless `--writers` is given | Two writers by default. See below. |
| Another build's servers | Its own writer loads the data and publishes. | This build's library: an older release refuses newer metadata formats. |

Loads of one segment wait for each other, because the content depends on the version number. So the benchmark does not exercise a writer's
combining, and `opted-out` gets at most one version per publish time. That wait first counted as publish time, and made the updates' p99 21-27 s.

## Loading 200,000 segments

| Path, on 3 cores of a busy VM | Segments/s |
| --- | ---: |
| The publisher over HTTP, with no store latency and no `fsync` (8,000 segments) | 103, and 178 for the last fifth |
| The same publisher on `ImportingObjectStore` (30,000 smaller segments, the metadata's files included) | 1,760 |

I had guessed 3 ms of CPU time a segment over HTTP, and that dropping `fsync` would be enough. It was about 20 ms.
The import keeps the real publisher, so it follows every change of format. Metadata stays in memory until the end, which also writes each pointer once
instead of twice. The files go to 64 directories, because a file system creates those of one directory serially; I did not measure that part alone.

On 32 cores, `peak-local` loads in 117 s, of which 102 s are the publishes. That is no faster per segment than the small segments on 3 cores.
I did not find out whether the disk or the in-memory store's lock limits it. `--data-directory` avoids the load in later runs.

## Release 0cd6bf2

The product, its client and its publisher were those of 0cd6bf2, and the benchmark that of e26dfa09.
Three runs at the full rate failed 59%, 37% and 14% of the checks after the warm-up, on 14.9-17.1 cores of readers. They had `--warm-up 90 --duration 180 --echo-duration 6` and seeds 911-913. The host was contended in the first.
A fourth had `--seed 914 --rate 40000 --warm-up 90 --duration 150 --scenario rolling-restart:2@125 --scenario kill:zone@200+40`.
No check failed after its warm-up, and 3.3% did in it.

| Phase at 40,000 checks/s | p99 of the worst 10 s, ms | p99 of singles | Of batches | Store reads per check |
| --- | ---: | ---: | ---: | ---: |
| Steady | 82 | 19 | 86 | 0.02% |
| Campaign starts | 47 | 27 | 79 | 0.03% |
| Two readers restart in turn, which took 79 s | 108 | 53 | 101 | 0.06% |
| A zone is lost | 301 | 210 | 230 | 0.39% |

| Bottleneck | Evidence |
| --- | --- |
| Forwarding | At 40,000 checks/s, a call causes 2.8 requests between readers, and a check costs 246 µs of their CPU time: 11 cores. The likely cause is that a tenant's operands are placed separately, and the client routes by at most 8. |
| A batch waits for its slowest id | 0.02% of store reads per check give batches a p99 of 86 ms. |
| Slow disk fill | The disks held 1.5-2.2 GiB after 90 s, and 11-19 of 20 GiB after 270 s, at 800-3,800 of the store's 5,500 GET/s. |
| Restarts read global segments again | 12 times during the restart of two readers and the next 30 s, which overlap the loss of the zone |

The store used 0.6 cores at most and hardly throttled. At 40,000 checks/s the driver's scheduling lag had a p99 of 0.4 ms. At the full rate it had 4-17 ms,
and the machine was nearly saturated: the clients' I/O threads took 3-6 cores, the driver's garbage collector 3-4 and the sending threads about 1.
Unanswered calls probably cause that collector load. The readers' 246 µs alone would need over 40 cores at the full rate, unless batching lowers it.
But the driver has not been shown to carry the full rate against a fleet that keeps up. The idle echo's p99 of 3.1-3.7 ms, measured while new readers
compile and fill their disks, is a third of the target. `dense` has not been run, so the echo is untested above 95,000 requests/s.

## Commit 092be7a8

This is the first measurement after the control plane, batches, placement and the disk tier were rebuilt. **It is a regression**, which I have not bisected.
The runs shared one idle 32-core VM and one `--data-directory`, with `--warm-up 90 --echo-duration 6`. All nine disk caches shared the VM's disk. No answer was wrong or stale.

| | Seed 922 | 924 | 923 |
| --- | ---: | ---: | ---: |
| Options | `--duration 220 --scenario rolling-restart@245` | `--duration 180 --writers 2` | Those of seed 914 above: 40,000 checks/s |
| Failed checks in the warm-up, and after it | 94%, 97% | 95%, 96% | 8.6%, 19% |
| Verified checks, millions | 2.4 | 2.2 | 8.8 |
| Misses, and store reads, per check | 13%, 0.18% | 18%, 0.23% | 34%, 0.30% |
| Requests between readers, per call | 0.02 | 0.03 | 0.03 |
| Cores of the readers, and of the drivers | 14.8, 12.0 | 14.4, 11.8 | 16.8, 3.9 |
| Cores of the readers' collector threads, seconds 100-110 | 5.7 | 5.3 | 6.1 |
| p99 of the driver's scheduling lag, ms | 778 | 2,007 | 1.35 |
| p99 of the echo under load, ms | 573 | 819 | 3.9 |
| Store GET/s, by minute | 2,200-2,600 | 2,500-3,200 | 1,400-4,500 |
| Disk caches at second 120, GiB | 7.3 | 9.8 | 24.5 |

At the full rate the fleet never leaves its cold start, and the p99 of every phase is infinite. Sampled errors were the driver's own limit of 500,000 unanswered calls, and a full
`checks_store_reads` budget. Most checks probably never reached a reader, so the ratios per check and call in those two columns understate the cost.
The driver is still unproven at the full rate, and these runs say nothing about the cost of writers, apart from their 0.9 cores.

| Phase at 40,000 checks/s | Seconds | p99 of the worst 10 s, ms | p99 of singles | Of batches | Misses | Store reads | Failed |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Steady | 25 | 138 | 114 | 108 | 0.93% | 0.05% | 0 |
| Campaign starts | 9 | 114 | 117 | 114 | 1.4% | 0.03% | 0 |
| Two readers restart in turn, through the publish peak and the burst | 112 | inf | inf | inf | 41% | 0.35% | 1,215,574 |

The restart delayed the loss of the zone to the last 3 s, so that fault is unmeasured. Failures were 0.3% in seconds 120-180 and 40% in 180-240, which contain the burst.
The run is invalid: one reader had exited at its end. I did not keep its log, so I cannot tell a crash from an effect of the late kill.

Two more runs were profiled with JFR and ended without a report: seed 921 at the full rate, from second 70, and seed 925 at 40,000 checks/s, in seconds 70-80.
In the latter, p50 was 0.78 ms and p99 72 ms, and 24% of the checks took over 10 ms, with 0.42% misses.

| Likely bottleneck | Measured | Guessed |
| --- | --- | --- |
| The readers' garbage collector | It takes a third of their CPU time at either rate. At 40,000 checks/s, 57 MB of a 112 MiB heap are live, a cycle takes 180 ms to free 25 MB, and a reader allocates 54 MB/s. There were 198 cycles in 90 s, none degenerated. | Allocation stalls cause the slow checks that misses cannot explain. |
| Metadata on the heap | One reader has a million objects, with 21,000 `CachedVersion`s, 53,000 `SegmentVersion`s, 27,000 `DiskObject`s, 125,000 strings and 22 MB of byte and int arrays. | Placement by range raises the number of segments that a reader holds. |
| Signing each GET | `GetSigner.signHead` has 42% of the allocation samples (by count, not bytes) and 9% of the CPU samples, the most of any method. `HttpConnection.sendRequest` has another 12% of the allocation samples. | The cache of signatures misses, because a fill reads each small object once. |
| Slow restarts | Two readers took 112 s, against 79 s on 0cd6bf2, and misses rose to 41%. | The survivors' memory does not hold the hot data of the slots that they take over. |
| Disk timeouts | 9-11 warnings a run of a disk `TIMEOUT`, whose limit for a check is 50 ms. The device averaged 0.1-0.8 ms a read in seconds 100-110. | The delay is in the reader, and sends reads to the store. |
| The client under overload | `ReaderConnection.cancel`, `reportUnresponsive` and `copyPendingCalls` have 22% of the driver's CPU samples, and its collector takes 3.9 cores. | Work that grows with the pending calls prevents recovery. |

Forwarding, the first bottleneck of 0cd6bf2, is gone: 0.03 requests a call instead of 2.8 at 40,000 checks/s. But the readers' CPU time per check rose from 246 to 369 µs, restarts included.
Start with that rate: it shows the collector's cost and the failing restart while the driver still keeps up.

## Commit 973fdd3f

It has the fixes of the heap, the disk tier, the client and [placement](tenants-by-range.md), which these runs measure only together. The options were `--warm-up 100 --duration 270 --echo-duration 3 --scenario rolling-restart:2@252 --scenario kill:zone@335+30`.
Three runs alternated with a37d18da on one idle 32-core VM, on data that a37d18da had loaded. That commit got a warm-up of 60 s and 20 s more, never left its cold start, and was killed after 180 s without a report.

| | Seed 8841 | 8842 | 8843 |
| --- | ---: | ---: | ---: |
| Failed checks in the cold start, thousands; all in its first 20 s | 500 | 471 | 595 |
| Start of the first 10 s with a p99 under 10 ms | 60 | 60 | 50 |
| Cores of the readers, and of the drivers | 16.0, 6.5 | 17.2, 6.2 | 17.0, 6.3 |
| Readers' CPU time per check, µs | 78 | 83 | 82 |
| p99 of the worst 10 s, ms: steady, campaign starts, publish peak, burst | 5.1, 5.1, 7.6, 6.0 | 6.6, 6.2, 7.1, 7.0 | 6.6, 5.1, 7.3, 10.1 |
| The same in the rolling restart, and after the kill | 45, 416 | 14, 1,999 | 60, 614 |
| Steady: misses, and store reads, per check | 0.12%, 0.001% | 0.13%, 0.001% | 0.14%, 0.001% |
| Rolling restart | 0.93%, 0.001% | 0.47%, 0.001% | 0.94%, 0.003% |
| Its p99 over all 83 s, ms | 10.6 | 7.0 | 13.3 |
| A zone is killed | 5.7%, 0.05% | 9.2%, 0.04% | 5.8%, 0.06% |

- The steady p99 is 1.0-1.2 times that of the echo under load.
- A restart takes about 36 s a reader, with the 12 s of its two moves in steps. It does not raise the store's reads, but misses of memory rise by 0.3-0.8 points. Three, one and three of its 10 s windows exceeded 10 ms. I did not profile them.
- After the zone's loss the standbys answer from their disks, and two windows have a p99 of 230-1,800 ms. The five failures were a full `checks` budget. The runs ended before the zone had returned.

## Commit 6454db3b beside 6f2a82e1

A cold start, and a zone's loss and return while the fleet still warms: `--warm-up 115 --duration 5 --echo-duration 3 --scenario kill:zone@60+35`, with disks and seeds 9101-9103.
The commits alternated on one 32-core VM, on data that 6454db3b had loaded. **6454db3b has a limit on prefetches that b40177d3 removes.** All runs were valid, with no wrong or stale answer in 22-23 million checks each.
The zone's last port opened in seconds 100-102. The host was contended, most in the last run, which is kept.

| p99 in ms (failed checks) of the 10 s until second | 6f2a82e1: 9101 | 9102 | 9103 | 6454db3b: 9101 | 9102 | 9103 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 10 | inf (204,308) | inf (274,092) | inf (303,750) | inf (164,672) | inf (128,641) | inf (147,085) |
| 20 | 2,425 (6,897) | inf (112,237) | 4,063 (14,295) | 397 (151) | 375 (11) | 289 (80) |
| 30 | 1,139 (85) | 5,636 (15,946) | 155 | 59 | 36 | 49 |
| 40 | 41 | 1,360 (42) | 133 | 46 | 51 | 52 |
| 50 | 11.7 | 107 | 16.2 | 16.5 | 33 | 15.4 |
| 60 | 35 | 21 | 25 | 6.1 | 10.0 | 52 |
| 70, after the kill | 1,032 (1,229) | 354 | 317 | 64 | 70 | 57 |
| 80 | 70 | 32 | 196 | 14.0 | 5.9 | 76 |
| 90 | 91 | 12.5 | 7.6 | 19.5 | 3.5 | 87 |
| 100 | 39 | 13.0 | 9.3 | 5.7 | 4.2 | 31 |
| 110, after the return | 1,802 | 1,548 | 208 | 33 | 14.4 | 172 |
| Seconds 115-120; the report prints no line for 120 | 371 | 132 | 140 | 6.5 | 5.1 | 110 |
| First 30 s: failed checks | 242,343 | 574,409 | 365,614 | 167,182 | 129,520 | 147,307 |
| First 30 s: misses | 33% | 39% | 30% | 14% | 11% | 12% |
| Fault, seconds 60-120: p99 of the worst 10 s, ms | 1,810 | 1,548 | 348 | 64 | 70 | 174 |
| Its misses | 15.7% | 10.0% | 10.4% | 6.3% | 5.4% | 6.1% |
| Its failed checks | 1,232 | 0 | 0 | 0 | 0 | 0 |
| p99 within 10 ms from its second (target 30) | **never** | **never** | **never** | **47** | **45** | **never** |
| The loaded echo's p99 in seconds 115-120, ms | 8.9 | 4.4 | 5.3 | 4.4 | 4.3 | 8.4 |
| Readers' cores in those seconds | 19.5 | 22.0 | 22.0 | 16.5 | 15.3 | 17.5 |
| Seconds that the vCPUs waited for the host | 123 | 37 | 1 | 127 | 11 | 518 |

The progress lines count fewer failures than the report's "First 30 s", by up to 30%; I did not examine why.

## Commit b40177d3

[Benchmarks](../../docs/benchmarks.md#peak-target) has the command and each phase's worst 10 s. Six runs alternated without and with disks on one 32-core VM, whose vCPUs waited 10-15 s a run for the host.
None was repeated or dropped. All were valid: each verified 69-70 million checks and 15,000 probes, with no wrong or stale answer, and none of the 56-57 million checks after the warm-up failed.

| | Disks: 9201 | 9202 | 9203 | No disks: 9201 | 9202 | 9203 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| p50 after the warm-up, ms | 0.32 | 0.32 | 0.33 | 0.31 | 0.31 | 0.32 |
| p99 | 2.9 | 3.0 | 3.6 | 2.6 | 2.8 | 2.9 |
| p99.9 | 8.6 | 8.4 | 24 | 47 | 62 | 58 |
| Maximum | 200 | 244 | 395 | 258 | 363 | 367 |
| The loaded echo's p99, and p99.9 | 3.2, 6.0 | 3.2, 5.9 | 3.4, 6.1 | 2.6, 5.5 | 2.6, 5.3 | 2.7, 5.3 |
| Cores of the readers, and of the drivers | 8.5, 7.5 | 8.6, 7.3 | 9.0, 7.6 | 7.5, 7.5 | 7.6, 7.5 | 7.6, 7.5 |
| Readers' CPU time per check, µs | 41.4 | 41.8 | 43.5 | 36.5 | 37.1 | 36.8 |
| Peak RSS, and cache, MiB | 488, 192 | 488, 189 | 487, 192 | 488, 202 | 489, 172 | 487, 202 |
| Store requests/s | 815 | 806 | 827 | 834 | 906 | 839 |
| First 30 s: failed checks | 123,304 | 118,895 | 112,772 | 132,489 | 197,319 | 177,010 |
| p99 of seconds 10-20, 20-30 and 30-40, ms | 721, 13.3, 10.9 | 193, 10.0, 7.0 | 15.5, 13.7, 9.6 | 6.1, 2.8, 3.2 | 268, 3.3, 3.1 | 5.6, 3.2, 2.8 |
| Steady: misses, and store reads, % of checks | 0.06, 0.001 | 0.09, 0.001 | 0.07, 0.001 | 0.04, 0.03 | 0.06, 0.04 | 0.07, 0.03 |
| Campaign starts | 0.42, 0.001 | 0.94, 0.002 | 1.11, 0.001 | 0.39, 0.03 | 0.21, 0.05 | 0.63, 0.04 |
| Publish peak | 0.26, 0.001 | 0.23, 0.002 | 0.15, 0.002 | 0.11, 0.04 | 0.17, 0.06 | 0.11, 0.05 |
| Burst | 0.52, 0.000 | 0.21, 0.000 | 0.26, 0.000 | 0.40, 0.03 | 0.25, 0.06 | 0.12, 0.03 |
| One reader restarts | 0.11, 0.002 | 0.12, 0.002 | 0.15, 0.002 | 0.11, 0.06 | 0.08, 0.07 | 0.15, 0.07 |
| A zone is killed and returns | 0.47, 0.006 | 0.58, 0.010 | 0.96, 0.020 | 0.54, 0.33 | 0.55, 0.36 | 0.47, 0.26 |
| Seconds of the restart | 46 | 46 | 46 | 33 | 33 | 32 |
| p99 of seconds 270-280, ms; the kill is at 278 | 2.2 | 2.5 | 3.6 | 4.4 | 8.4 | 22.4 |
| 280-290 | 8.6 | 12.4 | 47.4 | 4.1 | 4.8 | 3.6 |
| 290-300 | 3.4 | 3.0 | 3.2 | 1.3 | 1.8 | 1.9 |
| 300-310 | 1.7 | 1.8 | 2.3 | 1.6 | 1.5 | 1.7 |
| 310-320 | 1.6 | 1.9 | 2.5 | 1.8 | 2.0 | 2.3 |
| 320-330; the last port opens at 323 | 6.1 | 4.2 | 18.6 | 7.5 | 3.8 | 8.4 |
| 330-340 | 3.1 | 3.3 | 3.1 | 4.3 | 3.2 | 4.2 |
| The run's worst 10 s, and its first second | 8.8, 278 | 12.5, 277 | 52.5, 275 | 14.7, 323 | 15.4, 278 | 26.6, 321 |
| p99 within 10 ms from this second after the kill (target 30) | 0 | 6 | **48** | **48** | 1 | **48** |

- The three misses end 3 s after the zone's last port opens, so they are from its return. In seconds 12-42 after the kill, every progress line of every run is within 3.5 ms.
- Disks do not lower the p99 at this scale, where under 0.4% of a phase's checks read the store without them. They lower the p99.9 from 47-62 to 8-24 ms, and cost a core.
- Only one reader restarts, so that the zone's loss fits into the run. 973fdd3f's runs restarted two, and no run here restarts all nine in turn.
- In the runs with disks and seeds 9201 and 9203, the fault's phase lasted until the end of the run.
- The comparison above kills the zone at second 60, on another commit and a contended host. I did not separate these three causes of its higher latency.

## Writers starve the fleet after their start

The first runs had two writers. At 40,000 checks/s, with under 0.15% of the checks waiting for the store, it still served 5,000-6,000 GET/s and
throttled 320-490 a second. The disks held 2.3 of 20 GiB after two minutes, and the writers used 3.3 cores. A writer collects garbage at once, and a new
collector verifies every pointer, 64 at a time, with no rate limit. That is a fault of the product, but it would hide every other one for the length of a run.
`--writers 2` reproduces it.

## The benchmark's own faults

- **The idle echo** had a p99 of 0.2-5.7 s at 300,000 requests/s. One thread sent it at the full rate on code that was not yet compiled, with one write
  for each request. Now each driver has its own connections, queued requests share a write, and the rate rises during the unrecorded lead. I did not measure these separately.
- **The verdict** said `valid` when 61% of the checks had failed. It now says `FAILED CHECKS`, and always gives the numbers.
- **A restart that never became ready** held the run for 3 minutes and then lost its window. The wait now ends with the run.

## One-off benchmarks

e26dfa09 replaces five commands with scenarios, which share the data, the verification and the report. Its parent has their code.

| Command | Now | No longer measured |
| --- | --- | --- |
| `bench-scan` | `--scenario scans` | |
| `bench-admission` | `--scenario overload=PATTERN`, where the workload is the other client | Slow readers of exports, and the time until a cancelled batch stops reading |
| `bench-overload` | The same | 10,000 connections of raw frames. `ReaderMemoryProcessTest` checks the cap with 600. |
| `bench-changes` | `--scenario updates`, and the updates of `tenants` | Changes of 1,000 ids, and evicted bytes |
| `bench-catalog` | The readers' start-up time in every run | Catalogs of millions of entries without objects |
