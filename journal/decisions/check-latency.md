# Check latency

## Problem

The number is the client's p99 on `send`: 100,000 checks/s on 8 readers of 512 MiB. The tag `baseline` (61f1968)
already has the [cache policy](cache-policy.md). Its first run, on an overloaded machine, gave p50 0.739 ms, p99
38.9 ms and 0.746% of misses. On an idle 32-core AMD EPYC VM it gives 2.1-2.7 ms, so most of that tail was the machine.
What remained was a slow recovery from the cold start, misses at twice the bound, and windows of 5-21 ms.

## Roofline

| Term | Limit | Measured at b7402b9 |
| --- | --- | --- |
| Misses | 0.335-0.345%, for a cache that knows every page's rate | 0.373-0.394% |
| p50 | One loopback round trip of 60-90 µs, or two if an operand is on a peer, and 23 µs of driver lag | 0.21 ms |
| p99 | The same while under 1% miss. With 0.38% of misses it is the hits' 99.4th percentile. | 1.4-1.7 ms |
| CPU per check | 12 µs for each unpipelined request at Valkey's rate; a check makes one or two | 46 µs |
| Cold start | The first 9 s made 54,000 GETs (1c746cb), and the store allows 5,500 a second | Failures until second 2-3 |

The round trip is from an earlier measurement whose log is lost. At 300,000 checks/s a check costs 21 µs, so most of the
46 µs is a fixed cost, presumably of wake-ups. p99 is far from its limit.

## All changes together

Three alternating runs on seeds 31-33, with 120 s of warm-up and 180 s measured:

| | `baseline` | b7402b9 | Ratio of medians |
| --- | --- | --- | ---: |
| p50, ms | 0.283, 0.265, 0.279 | 0.214, 0.207, 0.212 | 0.76 |
| p99, ms | 2.27, 2.10, 2.69 | 1.56, 1.41, 1.66 | 0.69 |
| Worst 10 s, ms | 17.9, 21.2, 5.02 | 2.51, 1.90, 2.45 | 0.14 |
| Misses, % | 0.590, 0.588, 0.516 | 0.384, 0.394, 0.373 | 0.65 |
| CPU per check, µs | 48.8, 47.4, 49.3 | 46.1, 45.5, 46.7 | 0.94 |
| Failed in the cold start | 351,316, 215,690, 328,682 | 688, 633, 536 | 0.002 |

A `baseline` reader passed its memory limit in the third run.

## Each change alone

The records of the first round of tuning were lost. So three of its changes were measured again by removing each from
edd1365, not by adding it to `baseline`. Four new ideas ran in the same series. Each row is three runs of seed 1 with
50 s of warm-up and 20 s measured, on 16 cores, while another variant used the other 16.

| Variant | p50, ms | p99, ms | CPU, µs | Conclusion |
| --- | --- | --- | --- | --- |
| edd1365 | 0.211, 0.200, 0.201 | 2.42, 2.19, 2.32 | 48.3, 46.8, 47.2 | |
| Without the event loops' 0.3 ms time slice (064aa31) | 0.193, 0.198, 0.192 | 2.67, 2.77, 2.78 | 45.7, 47.0, 45.2 | The slice gains 16% of p99 |
| With the driver's default timer slack (42c9809) | 0.253, 0.267, 0.271 | 2.37, 2.69, 2.62 | 45.5, 46.2, 47.2 | 0.066 ms of p50: the whole gain in p50 over `baseline` is the driver's |
| Serial instead of Shenandoah (cfe0b4d) | 0.191, 0.195, 0.190 | 2.37, 2.40, 2.38 | 42.2, 42.7, 42.9 | No gain in p99, for 10% more CPU and 30 MiB of RSS |
| Shenandoah without pacing and class unloading | 0.211, 0.199, 0.201 | 2.45, 2.11, 2.22 | 47.7, 46.3, 46.9 | No gain |
| Large peer messages decoded off the event loop | 0.200, 0.198, 0.197 | 2.46, 2.19, 2.27 | 47.4, 47.0, 47.5 | No gain |
| `/metrics` read every 25 s instead of every second | 0.202, 0.198, 0.196 | 2.43, 2.05, 2.21 | | No gain |
| `--event-loops 1` | 0.192, 0.203, 0.201 | 2.04, 2.22, 2.16 | 44.1, 44.6, 44.8 | 6% less CPU; p99 overlaps. The default stays 2, for bursts. |

Three guesses were wrong. A cold HTTP request takes 2 ms, decoding standby hints showed in the event loop's profile, and
a cycle's class unloading took 142 ms on a starved machine, but none of them moves p99. What does move it is the time
slice and the number of cores (2.3 ms on 16, 1.6 ms on 32). That points to threads which wake on a busy core.

Shenandoah was chosen because Serial's full collections outlasted the 50 ms silence threshold, so that peers bypassed a
healthy reader. One of Serial's three runs fits that, with 0.456% of misses against 0.39-0.40% and a slowest check of
208 ms. Runs of 20 s are too short to settle it.

No figure for `send` survives for these changes, and they were not measured again. Between them they must account for
the fall in misses and in the cold start's failures.

| Commit | Change | What is known |
| --- | --- | --- |
| d7d6261 | Ranged GETs without the SDK's pipeline | A tenth of the CPU in a new JVM: [ranged-reads.md](ranged-reads.md) |
| 158d8f8 | The silence threshold rises after false positives | Bypassing busy readers caused more misses and more silence |
| dc576fd | One rating of a version for many hints | Rating took 80% of the cache thread in a handover |
| a29e6d8 | Pages served for a silent owner lose their value | Found by reading the code |
| 52e4530 | Wider partitions | [placement.md](placement.md) |
| f580e0d, cbdcd14 | A budget for read-ahead | Reservations filled the cache for 30 s at a time |
| 0bde91c | A faster test of slot ownership | 22 ms to 2 ms for each change of 200 members |

## Failed checks in a cold start

At 1c746cb, 2,352, 20,218 and 5,346 checks failed, all from the first 5 s. The readers used 20 cores for 8 s, and the
store throttled from second 4. Two causes were suspected. The SDK's signer took half the samples of the GET threads.
And the client sent at most 20,000 retries a second, so that its backlog could time out after the fleet had recovered.
The first 8 s of seed 1 on 32 cores, in three alternating rounds:

| Variant | Failed | Within 5 ms, % | CPU per check, µs |
| --- | --- | --- | --- |
| Neither (923e518) | 15,557, 590, 1,015 | 29.7, 49.8, 48.8 | 197, 210, 212 |
| Signature Version 4 by hand (7394ae3) | 685, 2,435, 852 | 51.5, 52.2, 51.1 | 196, 205, 202 |
| Each reply frees one retry | 3,872, 283, 344 | 37.3, 49.6, 52.9 | 207, 212, 210 |
| Both (edd1365) | 550, 1,090, 833 | 49.1, 54.4, 55.3 | 199, 200, 199 |

The host was busy in the first round. The signer saved about 4% of the CPU time and no failures, so cd17ca6 removed it.
The retry credit stays: it had fewer failures in all six pairs, although the ranges overlap. Neither is the root cause.
With 16 cores 40,000-390,000 checks fail, and `flat` on 8 shared cores needs 70 s to recover. There the compilers take
a quarter of the readers' CPU time. An ahead-of-time cache with method profiles is the next thing to try.

## Left open

- One of six pauses had a slowest check of 508 ms, at cd17ca6 on a busy host. The others had 244-270 ms. The suspect is a
  silence threshold that stalls had raised and that then had a half-life of 16 s. 2a4ba74 shortens it in small fleets.
  Two pauses at a4141d1, on 20 cores beside a fault test, then had 322 and 183 ms.
- p50 and CPU per check are about what they were in `baseline`, apart from the driver's lag.
- An HTTP check costs 174 µs of CPU at 40,000 a second.

## A check against an echo

Later measurements, single runs of 4-7 s on three cores of a busy VM. A C client with 24 connections and one request in
flight sent Poisson traffic to one reader with everything cached, and at the same time to the benchmark's echo server.
The reader had been hot for only 13 s, so its total includes compilation. The client reached 9,400-10,500 of the
12,500 checks/s. CPU time per request, in µs:

| Protocol | Rate | Event loops | Whole reader | Echo's event loop | p99 | Echo's p99 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Native | 1,500 | 84 | 147 | 67 | 849 | 921 |
| HTTP | 1,500 | 108 | 184 | 61 | 730 | 655 |
| RESP | 1,500 | 77 | 128 | 61 | 574 | 537 |
| Native | 12,500 | 49 | 55 | 27 | 232 | 201 |
| HTTP | 12,500 | 50 | 61 | 25 | 243 | 193 |
| RESP | 12,500 | 41 | 47 | 24 | 250 | 212 |

The roofline is one wake-up, one `recv` and one `send`. At 1,500 native checks/s those are 67% of the event loops'
samples, and decoding, probing and encoding are 12%. A free check would therefore gain little, and the path was left as
it is. HTTP spends 32% in its session, including 5% in a `PendingCheck` that a hit does not need.

The rest of the gap is other threads. Three readers under `send` at 1,500 checks/s each used these ms of CPU time a
second, 40 s after a cold start and before the planner replaced peer probes:

| Event loops | Compilers | Store requests | Cache | Collector's timers | `/metrics` | Other | Echo server |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 114 | 25 | 8 | 7 | 6 | 2 | 5 | 62 |

With the planner, a 100 MiB cache and huge pages, that workload cost 159 µs a check against the echo's 43, and p99 was
4.9 ms against 3.7. Two ideas changed nothing in the event loops' 74 ms a second on an earlier, quieter run: transparent
huge pages, and one event loop with `FreqInlineSize=100`. Not tried: catalog polls without the SDK's pipeline, and
slower timers in Shenandoah, which wake 200 times a second.

## Exact rules in 0.6.0

### Threads

| A reader's threads | Work |
| --- | --- |
| `roost-io` | Event loops: all three protocols, cached checks and calls to peers. They never block. |
| `roost-cache` | Every change of the cache: misses, ranking, eviction and prefetch |
| Virtual threads | One per store read. `VirtualThreads` runs them on `roost-carrier` threads, which it adds as needed, so pinned threads cannot block the others. |
| `roost-fill`, `roost-fill-io` | Pages to and from peers |
| `roost-scan` | Counts, pages of results and exports |
| `roost-report`, `roost-handover` | Reports to the planner, and the rates that it returns |
| `roost-planner` | Rates, rules and the member list, on one reader at a time |
