# `peak` on 48 machines: where the time goes

## The questions

One machine of 32 cores cannot run `peak`: its 48 readers alone have 192 cores. `peak-local` leaves these open:

1. What rate do 48 readers with a million segments carry, and what does the echo carry between the same machines?
2. Which costs grow with the fleet and the catalog, and so hide at 9 readers and 200,000 segments? A client's calls spread over 16
   connections of its zone instead of 3, and every reader follows 100-250 versions a second.
3. How long do a start, a rolling restart and a restart of all take when readers share no cores, and which machines are last?

## Method

`roost bench` by the steps of [separate machines](../../docs/workloads.md#separate-machines), with `--scale peak --shrink 8 --data-seed 7`: 1 million segments
of 2,000 tenants. A machine's disk holds 24 GiB, so the data (245 GiB), the caches (`--cache-limit 448MiB` of `--memory-limit 4GiB`) and the disk caches (10 GiB) are
divided by 8. The rates and the segment count are not. The store has 54 shards at 20-80 ms. Each data shard allows 800 GET/s, twice its share of 20,000, because one
shard would otherwise throttle a hot object far below a prefix's 5,500.

The machines are lent AMD EPYC VMs. Their packets pass through user-space tunnels, which use their cores, and the hosts took 0.1-1.4 of a machine's 4 cores (steal time).
So the echo is slow and varies. Each figure is from one run. Every 2 s, each machine recorded each thread's CPU time and run-queue delay, its disk and network counters
from `/proc`, and its reader's `/metrics`. Three readers and three drivers also recorded JFR profiles and class histograms.

## Run 1: 6fae1d95

48 machines of 4 cores each ran a reader, a store shard, an echo server and a driver. Three more held the metadata shards, and one published. It took 62 core-hours.
No answer was wrong or stale, and peak RSS was 1,019 MiB.

**The fleet carried 200,000 checks/s, and collapsed at 410,000.** The 200,000/s rows have a fifth of the publishes, and phases of half their length.

| Phase | Half, 90%, last of the machines, s | Limit | Why the last were last |
| --- | --- | --- | --- |
| Load | 131, 133, 146 | 19 s: 4.6 GiB a shard at the disk's 254 MB/s | All waited for the three metadata shards, which took 9,000 PUT/s each on 3.3 cores. The last loader also wrote the catalog. |
| Start, until the port opens | 6.4, 7.2, 9.3 | 1 s for the JVM | 4-5 s are the warm-up. The two last were slower machines: they completed 15 and 34 of its 48 rounds. |
| Start, until ready | 16.6, 16.9, 20.3 | 2 s: the JVM, and a 60 MB snapshot at 90 MB/s | The same two. One thread loaded the snapshot for 6.3 s, and half of the cores were idle. |
| Disk fill | Not finished after 7 minutes | 80 s: 5.1 GiB a reader at 64 MiB/s | The disks held 411 GiB and still took 12 MB/s each, yet 0.6% of the checks read the store. |

| Phase | Checks/s | p50, p99, ms | Limit: the echo's p50, p99 at that time | p99 of the median, 90th-percentile and worst driver | Failed | Waited for the disk, the store |
| --- | ---: | --- | --- | --- | ---: | --- |
| Echo alone, during the disk fill | 500,000 calls | | 15, 72 | 59, 86, 163 (echo) | 0 | |
| Cold start, 90 s, new campaigns every 4 s | 1,000,000 | failed | 8.0, 77 | failed | 81% | |
| Warm-up, 30 s | 200,000 | 13, 2,230 | 5.2, 38 | 2,180, 2,560, 3,110 | 0.13% | 11%, 1.8% |
| Steady | 200,000 | 5.0, 58 | 3.4, 17 | 45, 103, 372 | 13 | 2.0%, 0.65% |
| Campaign starts, first and second | 200,000 | 7.7, 1,300; 4.8, 70 | 4.4, 24; 3.2, 16 | 305, 1,640, 1,930; 43, 101, 164 | 905; 0 | 3.4%, 2.0%; 2.5%, 0.77% |
| Publish peak | 200,000 | 5.8, 101 | 3.7, 20 | 85, 208, 557 | 377 | 3.4%, 0.98% |
| Burst | 400,000 | 14, 909 | 6.4, 35 | 888, 1,160, 3,280 | 0.08% | 4.2%, 0.58% |
| Warm, with no publishes or counts | 410,000 | failed | | failed | Most, from second 10 | |

The last row has 39 drivers of a run at 500,000/s, which I stopped after 90 s; nine missed their start. No fault was injected.
Three readers were being profiled during the first campaign start, which probably made it worse.

| Mean cores of a machine's 4 | Event loops | Collector | Compiler | Cache, fill and fetch threads | Rest of the reader | Kernel's part of those | Driver or loader | Store, echo | Tunnels | Steal | Idle | Disk busy | MB/s sent |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Load | | | | | | | 1.18 | 0.50 | 0.52 | 0.11 | 1.71 | 3% | 40 |
| Start | 0.09 | 0.14 | 0.79 | 0.20 | 0.36 | 0.11 | | 0.06 | 0.10 | 0.04 | 1.99 | 1% | 3 |
| Echo alone | 0.01 | 0.01 | 0.06 | 0.18 | 0.02 | 0.09 | 0.58 | 0.32 | 1.41 | 0.40 | 0.98 | 10% | 30 |
| Cold start, 1,000,000/s | 0.27 | 0.29 | 0.30 | 0.34 | 0.05 | 0.22 | 1.32 | 0.20 | 0.74 | 0.35 | 0.11 | 11% | 35 |
| Warm-up | 0.26 | 0.21 | 0.08 | 0.44 | 0.05 | 0.30 | 0.50 | 0.13 | 1.17 | 0.30 | 0.90 | 12% | 13 |
| Steady | 0.21 | 0.22 | 0.05 | 0.47 | 0.06 | 0.29 | 0.32 | 0.15 | 1.17 | 0.15 | 1.24 | 11% | 13 |
| Campaign starts | 0.22 | 0.21 | 0.13 | 0.56 | 0.06 | 0.34 | 0.34 | 0.18 | 1.20 | 0.24 | 0.87 | 13% | 16 |
| Publish peak | 0.21 | 0.22 | 0.09 | 0.52 | 0.06 | 0.32 | 0.32 | 0.16 | 1.19 | 0.18 | 1.07 | 13% | 15 |
| Burst | 0.27 | 0.19 | 0.07 | 0.45 | 0.06 | 0.30 | 0.47 | 0.12 | 1.28 | 0.34 | 0.84 | 11% | 13 |
| Collapse at 410,000/s | 0.27 | 0.60 | 0.05 | 0.37 | 0.06 | 0.21 | 0.83 | 0.14 | 0.77 | 0.25 | 0.73 | 5% | 11 |

| Bottleneck | Evidence |
| --- | --- |
| The heap, in the collapse | A reader of 4 GiB had a heap of 262 MiB, of which 152 were live. At 47-60 MB/s of allocation its one collector thread ran back to back, 0.97 s a cycle. The event loops got 0.27 cores beside 0.73 idle ones, and `/metrics` took over 2 s. |
| Expressions, in the collapse | There are 50,000 standing ones, and a reader held 10,000. Parsing was 17% of the allocation and resolving 16%. |
| Store reads, in the steady p99 | 0.65% of the checks waited 20-80 ms for the store, and a batch waits for its slowest id. The sampled failures were all refusals of the budgets for store reads. |
| Too few cores, in the p50 | The event loops waited for a core twice as long as they ran. Background filling cost twice as much as checks, and the tunnels more than the whole reader. |
| The test store's clock | Each publish read the clocks of all 54 shards, which was 58% of the publisher's CPU time. Publishes took 1.9 s at the median and 17 s at p99. |

## Run 2: 1a967e19

The questions were: does the larger heap end the collapse, which rate do readers carry on machines of their own, and what do the faults cost?
48 machines of 4 cores ran a reader and an echo server, and 48 more a driver and a store shard. Seven held metadata, published and monitored. It took 171 core-hours.
The options were `--seed 2002 --warm-up 120 --duration 400`, at the full rates. No answer was wrong or stale, and peak RSS was 1,289 MiB. By the benchmark's rules the run is invalid, because 14 counts failed; the two logged ones did so in the restart of all.

**The fleet carries 1 million checks/s and the burst of 2 million, but not the loss of a zone or a restart of all.** The code and the layout both changed since run 1, so their gains are not separated.

| Phase | Half, 90%, last of the machines, s | Run 1 | Limit | Why the last were last |
| --- | --- | --- | --- | --- |
| Load | 111, 130, 207 | 131, 133, 146 | 19 s | A slower machine: its host took 2.5 of its 4 cores during the traffic. |
| Start, until the port opens | 7.0, 9.0, 9.9 | 6.4, 7.2, 9.3 | 1 s | Slower machines: the last had 1.5 cores of steal time. |
| Start, until ready | 14.4, 17.5, 19.6 | 16.6, 16.9, 20.3 | 2 s | The same. One sampled reader had the snapshot 3 s after its port opened, and then waited to join. |
| Disk fill, until a disk holds one share | 262, 352, 532 | | 80 s | The cold start's traffic competed for the cores. The last was the slow machine again. |
| Restart of one reader: exit, port, ready | 25, 33, 63 (one reader) | | 2 s | Waiting for the two handovers took 55 s. At that pace 48 readers need 54 minutes. |
| Restart of all: exit | 13, 20, 22 | | 0 | They drained into each other. |
| The same: port | 20, 27, 29 | | 1 s | Their late exits |
| The same: ready | 57, 71, 76 | | 2 s | Overload: the last were ready only after the traffic had ended, at 70 s. |

| Phase | Seconds | p50, p99, ms | p99 of the worst 10 s | Limit: the echo's p50, p99 at that time | Worst 10 s over the echo | p99 of the median, 90th-percentile and worst driver | Failed | Waited for the disk, the store |
| --- | --- | --- | ---: | --- | ---: | --- | ---: | --- |
| Echo alone, 500,000 calls/s, during the disk fill | | | | 8.1, 196; later 3.7, 56 | | | 0 | |
| Cold start and warm-up | 0-120 | 1,230, failed | failed | 5.5, 128 | | failed | 18%, the last at 110-120 s | 6.2%, 0.57% |
| Steady, just after that | 120-140 | 8.0, 221 | 283 | 4.7, 129 | 2.2 | 156, 224, 1,100 | 0 | 1.8%, 0.09% |
| Campaign starts | 140-150 | 8.3, 197 | 197 | 5.5, 86 | 2.3 | 150, 223, 647 | 0 | 2.5%, 0.06% |
| Publish peak, 239 versions/s | 160-220 | 6.6, 127 | 161 | 4.5, 73 | 2.2 | 72, 143, 460 | 0 | 0.30%, 0.04% |
| Burst | 240-270 | 13.6, 184 | 259 | 7.8, 85 | 3.0 | 111, 200, 729 | 0 | 0.29%, 0.02% |
| Steady | 270-300 | 6.1, 121 | 172 | 4.4, 87 | 2.0 | 64, 117, 626 | 0 | 0.24%, 0.02% |
| Rolling restart, which reached one reader | 300-385 | 7.8, 129 | 173 | 5.4, 83 | 2.1 | 108, 145, 228 | 1, sent in the second before the pause | 0.60%, 0.01% |
| A zone is paused | 385-420 | 3,330, failed | failed | 4.1, 78 | | failed | 25% | 5.2%, 0.63% |
| It returns | 420-450 | 3,740, failed | failed | 4.1, 61 | | failed | 23%, and 5% in the last 10 s | 8.6%, 1.1% |
| SIGTERM to all, each started when it has exited | 450-520 | failed | failed | 3.8, 53 | | failed | 75%, and 64% 31-41 s after the last port | 2.7%, 0.16% |

In seconds 120-300, most phases' worst driver was on a machine with 1.7-2.6 cores of steal time. Readers answered 99.7% of the steady requests within 5 ms and 99.88% within 20 ms,
so that tail arises outside their request handling. Publishes took 1.25 s at the median and 2.75 s at p99, and counts 1.6 s at the median.
The restart of all began before the fleet had recovered from the zone's return, so it is not a clean measurement.

| Mean cores of a reader's 4 | Event loops | Collector | Compiler | Cache, fill and fetch threads | Rest of the reader | Kernel's part of those | Tunnels | Steal | Idle | Event loops waiting for a core | Disk busy | MB/s sent, received |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| Start | 0.10 | 0.09 | 0.96 | 0.32 | 0.23 | 0.23 | 0.18 | 0.31 | 1.63 | 0.07 | 1% | 2, 9 |
| Cold start, first 60 s | 0.55 | 0.51 | 0.54 | 0.70 | 0.10 | 0.33 | 0.84 | 0.44 | 0.38 | 1.20 | 11% | 7, 24 |
| Campaign starts | 0.37 | 0.18 | 0.06 | 0.71 | 0.05 | 0.40 | 1.30 | 0.46 | 0.94 | 0.78 | 18% | 13, 35 |
| Publish peak | 0.37 | 0.16 | 0.04 | 0.61 | 0.05 | 0.37 | 1.32 | 0.37 | 1.14 | 0.63 | 13% | 9, 29 |
| Burst | 0.46 | 0.15 | 0.02 | 0.57 | 0.05 | 0.36 | 1.40 | 0.45 | 0.96 | 0.83 | 13% | 10, 27 |
| Steady | 0.37 | 0.15 | 0.02 | 0.57 | 0.04 | 0.35 | 1.30 | 0.43 | 1.18 | 0.56 | 13% | 9, 23 |
| Rolling restart | 0.37 | 0.19 | 0.03 | 0.61 | 0.05 | 0.35 | 1.24 | 0.51 | 1.08 | 0.63 | 14% | 9, 21 |
| Zone paused, 1-15 s (16 survivors) | 0.41 | 0.38 | 0.06 | 0.82 | 0.07 | 0.40 | 1.26 | 0.55 | 0.55 | 1.15 | 22% | 14, 31 |
| The same, 19-34 s | 0.53 | 0.91 | 0.09 | 0.74 | 0.11 | 0.32 | 0.83 | 0.53 | 0.34 | 1.23 | 13% | 4, 36 |
| Restart of all, 30-68 s | 0.58 | 0.59 | 0.56 | 0.64 | 0.10 | 0.26 | 0.77 | 0.32 | 0.46 | 1.12 | 7% | 4, 12 |

A driver's machine used 0.77 cores for the driver, 0.12 for the shard and 1.11 for the tunnels, and lost 0.67 to its host. A check costs a reader 55 µs of CPU time in the steady phase:
18 in the event loops, and 27 in the cache, fill and fetch threads, which were still filling the disks.

### The loss of a zone

| A survivor, per second | Before | 1-5 s | 9-13 s | 17-21 s | 21-25 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| Check requests answered | 11,100 | 16,400 | 15,800 | 11,600 | 4,300 |
| Disk reads for checks | 88 | 1,250 | 2,810 | 2,520 | 670 |
| Store reads for checks | 2 | 95 | 81 | 199 | 382 |
| Pages evicted | 79 | 419 | 600 | 525 | 685 |
| Requests to peers | 33 | 197 | 882 | 2,150 | 1,960 |
| Refusals | 0 | 59 | 762 | 4,330 | 11,000 |
| Collector's cores | 0.13 | 0.21 | 0.43 | 0.69 | 0.87 |

The last column has only the 11 readers whose `/metrics` still answered. The paused readers stayed members for 21 s.
The survivors take the load at once, but their misses keep rising. Refused checks are retried on other readers, which forward them or miss too, until the collector is saturated:
386 and 406 of the heap's 510 MiB remained after two sampled cycles. I guessed that the unfinished standby copies were the cause, and repeated the pause 5 minutes later with nearly full disks (466 of 480 GiB), during a publish peak.
It collapsed in the same way, with 41% failed in the 45 s and the 25 s after them. The disks still had a backlog of 23,000 objects each, so that guess is weakened but not excluded.
In that collapse, 25% of the allocation was the admission and routing of missed checks, 18% the fill plan's sweep and 12% the resolving of versions.

## Run 3: b40177d3

Since run 2, the collector no longer runs back to back in a heap that is over 70% full, the disk fill yields to the event loops, a standby keeps its copies through a handover, and a full disk
no longer reloads what new versions displace. These fixes were shown only with at most 9 readers and 200,000 segments on shared cores. One machine cannot answer these:

1. With a million segments and 48 readers, does the loss of a zone at the full rate still fail checks, and how soon is p99 back?
2. How long do checks fail after a restart of all readers that share no cores, begun from a healthy fleet?

It is one run of b40177d3 in run 2's layout, with `--seed 3107 --warm-up 120 --duration 480` and no profiler. It took 416 cores and 123 core-hours. The drivers' machines kept their 4 cores, because in run 2's burst a quarter had under 1 idle.
No answer was wrong or stale, and peak RSS was 1,273 MiB. The run is invalid, because 4 counts failed; the two logged ones did so in the restart of all.

**Both targets are missed.**

1. A lost zone no longer collapses the fleet, but it fails 0.23% of the checks, and its return 0.36%. p99 was not back in the 50 s without the zone, and came back 85 s after its readers were started.
2. After a restart of all, checks still failed when the run ended, 81 s after the last port opened: 1.0% in the last 10 s. Half of the checks failed in those 106 s.

The comparison with run 2 is loose. This zone was killed, which closes its connections, and that one paused. The hosts took 0.2-0.4 of a reader's cores instead of 0.4-0.5.
The disks held 7.0 of 10 GiB at the fault instead of 8.5, so their standby copies were incomplete in both runs.

| Phase | Half, 90%, last of the machines, s | Limit | Why the last were last |
| --- | --- | --- | --- |
| Load | 115, 119, 132 | 19 s | The last loader also wrote the catalog. |
| Start: port; ready | 7.6, 9.3, 11; 17, 17, 22 | 1 s; 2 s | Slower machines, with 0.9-1.6 cores of steal time |
| Disk fill, until a disk holds one share | 283, 429, two not in 700 | 80 s | Not examined. The fill now yields to the event loops. |
| The zone's return: port; ready | 7.5, 8.1, 8.3; 37, 39, 39 | 1 s; 2 s | No tail: all waited about 30 s to join. |
| Restart of all: exit; port | 7.8, 11, 16; 15, 18, 26 | 0; 1 s | Two late exits |
| The same: first member list; ready | 35, 36, 47; 52, 69, 92 | 2 s | Waiting for the planner, and then overload |

| Phase | Seconds | p50, p99, ms | p99 of the worst 10 s | Limit: the echo's p50, p99 | Worst 10 s over the echo | Failed | Waited for the disk, the store |
| --- | --- | --- | ---: | --- | ---: | ---: | --- |
| Cold start and warm-up | 0-120 | 11, failed | failed | 4.8, 71 | | 2.0%, the last at 77 s | 2.0%, 0.18% |
| Steady, just after that | 120-140 | 6.7, 111 | 122 | 4.8, 88 | 1.4 | 0 | 0.22%, 0.03% |
| Campaign starts | 140-150 | 7.3, 85 | 85 | 5.2, 74 | 1.1 | 0 | 0.23%, 0.03% |
| Publish peak, 241 versions/s | 160-220 | 7.3, 86 | 110 | 5.1, 68 | 1.6 | 0 | 0.21%, 0.02% |
| Burst | 240-270 | 13, 122 | 143 | 8.6, 69 | 2.1 | 0 | 0.20%, 0.02% |
| Steady | 270-325 | 6.2, 59 | 66 | 4.5, 45 | 1.5 | 0 | 0.22%, 0.01% |
| A zone is killed | 325-375 | 14, 6,820 | 14,300 | 4.1, 80 | 179 | 0.23% | 2.7%, 0.16% |
| It returns | 375-465 | 10, 8,290 | failed | 4.4, 78 | | 0.36%, the last at 454 s | 2.3%, 0.06% |
| Recovered | 465-492 | 5.5, 45 | 49 | 4.1, 59 | 0.8 | 0 | 0.25%, 0.01% |
| SIGTERM to all, each started when it has exited | 494-600 | | failed | 3.3, 53 | | 50% | 2.9%, 0.12% |

In the phases without faults, readers answered 99.5-99.7% of the requests within 5 ms, so most of that tail still arises outside their request handling.

| Mean cores of a reader's 4 | Event loops | Collector | Compiler | Cache, fill and fetch threads | Tunnels | Steal | Idle | Event loops waiting for a core | Disk busy |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Cold start, first 20 s | 0.52 | 0.08 | 0.55 | 0.76 | 1.24 | 0.45 | 0.33 | 1.18 | 15% |
| Burst | 0.52 | 0.06 | 0.03 | 0.41 | 1.51 | 0.23 | 1.18 | 0.70 | 8% |
| Steady | 0.42 | 0.08 | 0.02 | 0.50 | 1.45 | 0.26 | 1.20 | 0.59 | 10% |
| Zone killed, 25-50 s (16 survivors) | 0.49 | 0.14 | 0.12 | 0.67 | 1.42 | 0.40 | 0.69 | 1.11 | 16% |
| The returned zone, 35-75 s | 0.45 | 0.06 | 0.53 | 0.71 | 1.28 | 0.35 | 0.58 | 1.05 | 12% |
| Restart of all, 18-66 s | 0.51 | 0.20 | 0.57 | 0.54 | 0.95 | 0.27 | 0.85 | 0.95 | 8% |

| A survivor, per second | Before | 1-25 s after the kill | 25-50 s | 35-75 s after the return began |
| --- | ---: | ---: | ---: | ---: |
| Check requests answered | 10,900 | 16,300 | 16,700 | 11,300 |
| Cache misses | 84 | 910 | 2,980 | 2,480 |
| Disk reads; store reads for checks | 47; 3 | 458; 57 | 1,330; 45 | 634; 6 |
| Pages evicted | 96 | 337 | 379 | 522 |
| Refusals | 0 | 33 | 246 | 212 |
| Collector's cores (0.69-0.87 in run 2's collapse) | 0.07 | 0.09 | 0.13 | 0.12 |

Two defects appeared:

- One reader stopped its disk writes for about 2 s after `IndexOutOfBoundsException: fromIndex < 0: -1`. `VersionFill.skipKeys` had emptied the keys of a fill that was already queued. That is fixed, and `WriteThroughTest.aWaitingFillEndsWhenItsLastPagesAreWrittenThrough` failed before. Run 2's logs have it too.
- While they stopped, 31 readers logged a `RejectedExecutionException` from `FillSession`, whose executor had ended before its connections. That is not fixed.

## What stands between Roost and twice the limit

The measurements are run 3's.

| Gap | Measurement | Next step, untried |
| --- | --- | --- |
| A few survivors carry a lost zone's misses | The first failures were refusals of store reads. In seconds 25-50 after the kill, 4 of the 32 survivors had 58% of the misses. The median had 1,160 misses/s and the worst 16,000. | Repeat with full disks, and spread the missing ranges over more survivors. |
| Plans spread slowly under load | The killed zone held the planner. Its successor took over in 4 s, but was one of those four, with 0.2 idle cores. The first list without the zone came 39 s after the kill, and only 8 survivors logged one. The list with the returned zone took 15 s to reach all, against 0.4 s at the start. | Find what delays a plan, and take checks off the planner. |
| A restart of all is far slower than a cold start | Half of the ports were open 20 s before half of the readers had a member list, and 73-89% of the checks failed meanwhile. Three readers became the planner within 24 s. Then readers refused 5,500 requests/s each while the compiler took 0.57 cores. The cold start, whose fleet had formed before the traffic, was under 1% after 20 s. | Form the fleet before admitting checks, and shed them more cheaply until the code is compiled. |
| A returned zone takes its share while cold | 1.2% failed in the 10 s in which it became ready. The four readers with the most refusals were all in it. | Move its ranges more slowly while they miss. |
| The burst and the publish peak are 2.1 and 1.6 times the echo's p99 (target 1.5) | The event loops wait for a core longer than they run, beside 1.5 cores of tunnels. | Measure on machines without tunnels and steal time: the echo's own p99 is 5-9 times the 10 ms that users need. |
| A reader is ready after 17 s (limit 2), and restarted in 63 s in run 2 | The warm-up, the snapshot and the join run in turn. | Load the snapshot during the warm-up, and restart a zone's readers several at a time. |
| The disks fill in 283 s (limit 80) | The store served 7,000-12,000 of its 20,000 GET/s in the warm phases. | Fewer, larger reads |
| 70% of the requests cross zones | A tenant's range has one serving replica. | It costs money, but no time here: the zones had no delay. |

Not measured: a run without disks, with writers, with unshrunk caches, or of 0.5.0; nor, in run 3, a paused zone or a rolling restart.

## Loading the snapshot

A reader refuses checks from its port's opening until it has the catalog. `SegmentTable` copied a whole block for each entry, and searched it first.
A snapshot is in name order, so a name above all others now needs no search, and such rows are appended 512 bytes at a time.

| A million entries from a file, in a new JVM on two cores of a busy VM | Seconds | Allocated, MiB |
| --- | --- | ---: |
| 6fae1d95 | 4.3 | 2,309 |
| 3c3eff70, which compares fewer names | 2.4, 2.8, 3.1 | 2,130 |
| With the buffer, alternating with those | 1.5, 1.6, 1.4 | 708 |
| The limit: decoding alone, compiled | 0.15 | 257 |

## The benchmark's own faults

- **Loading.** A first publish makes 16 requests, and a sharded store has one server for all pointers: about 6 million requests, or over 10 minutes at the 9,000/s that it took.
  The loader now publishes into memory and copies the final three metadata objects, and the last one merges the loaders' catalog entries. I did not time the old way.
- **The shards' clocks** are now compared every 30 s. In between, only the earliest is read.
- **One publisher** needs about 24 ms of CPU time a version without those reads, so `--publishers` divides them.
- **A short `--duration` also shortens the time between campaign starts**, in the warm-up too. That made the cold start harsher than the workload's.
- **Drivers need up to 55 s to start** on a busy machine, and 11 of 144 missed their start time.
- **Sharing a machine** between a reader, a driver and a shard worked at 1,500 checks/s. At 21,000 it leaves the reader a third of its cores.
