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

## Run 2

The questions: does the larger heap end the collapse, which rate do readers carry on machines of their own, and what do the faults cost?
