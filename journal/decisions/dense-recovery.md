# Recovery and the tail at `dense`

**Problem.** At 900,000 checks/s, 932d20be had a p99 of 0.5-10 s for 50 s and failed 1.2-3.5 million checks. Afterwards its worst 10 s had 97-803 ms, with 2-5% misses.
No cause was known. The target is a p99 of 10 ms from second 30.

The diagnostic runs below are single runs on a 32-core VM beside other builds, with a profiler in the driver and in one or all readers, and shorter periods.
They are noisy and slower than an idle machine. [The result](#result) is from an idle one.

## Where the time went

Release 0.7.0, seed 101, from each thread's `schedstat`. Each cell has the cores that ran, and those that waited for a core. The machine was 1-9% idle throughout.

| Seconds | 0-10 | 20-30 | 60-70 | The same after: 20-30 | 60-70 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Checks answered by the readers, thousands a second | 261 | 535 | 1,104 | 1,540 | 900 |
| Readers' event loops | 4.2, 8.5 | 3.6, 8.9 | 2.7, 5.4 | 2.9, 8.2 | 5.6, 8.1 |
| Their collectors | 2.5, 5.0 | 3.6, 7.8 | 3.1, 5.3 | 1.3, 3.4 | 0.5, 0.6 |
| Their C2 | 3.2, 4.3 | 3.2, 4.8 | 1.3, 1.5 | 4.1, 3.9 | 0.9, 0.8 |
| Their cache threads | 2.4, 4.4 | 2.2, 4.6 | 0.9, 1.9 | 1.5, 3.5 | 0.4, 0.5 |
| Their disk probes | 0.7, 1.9 | 1.6, 4.3 | 1.4, 2.7 | 1.0, 3.2 | 1.0, 1.6 |
| Clients' event loops | 2.5, 7.0 | 2.8, 9.3 | 4.9, 10.6 | 4.8, 14.3 | 8.7, 14.8 |
| Disk fill, MB/s | 65 | 74 | 61 | 270 | 90 |
| p50 and p99, ms | failed | failed | failed | 1,450, 6,455 | 0.75, 5.9 |

Nothing waited for a device first. The machine ran out of CPU time, and four feedback loops kept it so. What decides is the price of a miss, from the profiles:

| A check that is answered | CPU time of the reader |
| --- | ---: |
| From memory, in a merged frame | About 2 µs |
| From the disk: 25 µs on the event loop, 14 in the kernel, 10 to complete, and 5 KB of garbage at 30-60 | About 100 µs |
| From the store, with the test store's share | About 900 µs |

**Limits.** The three global segments are 750 MB, which the store sends in about 1 s. The 40,000 objects take 7.3 s at 5,500 GET/s.
The replicas' 20 GiB take 40 s at eight times 64 MiB/s, of which a third is done before the traffic starts. C2 needs 27 s of a core in each reader, so 7 s of the whole machine.
So misses to the store could be under 1% from about second 10. The floor of p99 is the loaded echo's 4-5 ms.

## Causes and changes

Runs were too scarce to measure each change alone. "Evidence" is the figure that only that change can explain.

| Cause | Change | Evidence |
| --- | --- | --- |
| **A standby page with two hits in 10 s ranked as a replica.** Hedges gave every standby page of `eu-residents` those, so it was cached twice (608 of 327 MB) and displaced half of `high-value`. | It needs a second's worth of its replica's probes, in a count that decays in 10 s. | 608 to 337 MB; misses of `high-value` from 30,000 to 8,000 a second |
| **2.5-4% of the checks left a late reader,** as hedges or because it was suspected, and each missed on the standby. That made readers later still. | The hedge delay is the quantile that 50 responses a second exceed. Below 2,000 a second nothing changes. | Misses of `eu-residents` from 31,000 to 3,000 a second; hedges from 3.5% to 0.1-0.3% |
| **All clients of a JVM shared one timer thread,** and a refused call put two tasks on it. It fell over 20 s behind. Calls outlasted their timeouts and held 9 GB, expired ones took every retry token, and each new refusal failed. | A timer for each client. At most 65,536 calls wait after an overload's refusal, and replies no longer take the budget's lock. | 36,000 retries a second of expired calls, until the run's end, against none |
| **The fill ran at an eighth while checks waited for a core,** although its absence caused the waits: 5,000 store reads a second cost 4.5 cores. | Each check that misses the disk buys the fill 1 ms without a pause. | Alone only 80 to 110 MB/s, because of the next row |
| **Counts held three quarters of the fetch buffers,** and were slowed for the checks, so they held them for 25 s. | While checks wait, scans read ahead with a quarter of that. | Fill in seconds 10-20 from 92 to 368 MB/s in one run, and 126-170 in three others |
| **The fill's writes delayed probes,** by 3 ms on average and 20 ms at times. Timeouts then sent checks to the store. | After a probe of over 10 ms, data without checks loads at a sixteenth of the rate for 1 s. | Mean read latency during the fill from 2-5 to 0.5-1.2 ms, and from 11 timeouts to none in three runs and 14 in a fourth. Other jobs shared the disk. |
| **The first rules waited 5 s for warm replicas,** while the present ones were as cold. Both loaded the same segments, and 350,000 checks a second were refused on their way to a peer. | A reader whose checks queue, and whose cache has never been full, lets a new rule serve at once. | Same seed, this change alone: 4.9 to 3.0 million failed checks, and p50 under 5 ms from second 21 instead of 25 |
| A miss to the disk was routed and admitted like a batch. | `DiskChecks`: up to 256 at a time skip both. | The collectors from 1.8-2.7 to 0.4-0.6 cores, with 2.5 times fewer misses |
| A send in id order misses one page 25,000 times a second, until the planner or prefetch reacts. | 32 misses of one page in a tick load it, in any role. | A campaign's start forwards 500-2,000 checks a second instead of the 25,000 that its rate implies |
| A client kept 8 frames in flight however late they were. | Checks also merge behind one frame that is two round trips old. | None. It was never measured alone. |
| The client sent a new campaign to the audience's owner, which forwarded every check. | Found and fixed separately (29a9d2ae) | |

**The benchmark's driver** had two defects of its own, which explain the 10 s of checks that may queue for 2 s: those were its scheduling lag.

- Each late or slow check took one lock, whose holder was preempted. The sending threads were blocked for two thirds of the time while seconds behind. With only that fixed,
  the warm-up failed 4.2 instead of 15 million checks, and the fleet recovered after 55 s instead of never. The tail and the 7% of misses stayed.
- Its heap grew from 4 to 20 GB during one young collection of 22 s, with a page fault for each page. It now starts with 16 GB at `dense`.

No rate, timeout or schedule changed. But a comparison with an earlier commit includes these two fixes.

**Why the drivers take 15 cores.** 9 are the clients' event loops, 3.7 the threads that wake every 10 µs to send, and 2 the echo. Over half of the first two is the kernel's wake-ups and loopback TCP.
That time is elastic: with fewer free cores, more checks share a frame, and 5 cores carried 1.5 million checks/s.

## Wrong guesses and failed attempts

- **Read-ahead** was the first suspect, and had no part in it. Neither had the replacement of a global segment, which costs 2 s at a p99 of 10-30 ms.
- **A limit on lost hedges** (200 a second for each client) cut hedges to 0.3%, but not the misses: most came from first attempts that avoided a suspected reader. The quantile covers both, with less code.
- **Slowing only standby copies** after slow probes changed nothing. Replicas without checks were most of the late writes.
- **C2's lower priority** seemed to cause stalls of 50 ms. With four readers at each priority, their safepoints took the same time.
- An earlier [decision](client-under-overload.md) rejected any bound on waiting calls, for the sake of short outages. The bound covers only refusals for overload.
  Without it, one client's 100,000 refusals a second would need 1.4 cores of its timer thread. That is computed, not run.
- A batch for the misses of one frame was not built. The planner discounts batches, and a shuffled send has about one miss in a frame.

## Result

An idle 32-core VM, alternating, with `roost bench --scale dense --warm-up 70 --duration 50 --echo-duration 3` and the new seeds 7341, 7342 and 7343.
1c5369e4 also has that day's work on start-up, compilation and the cache thread. No answer of 629 million was wrong or stale.

| | 932d20be | 1c5369e4 |
| --- | --- | --- |
| **The worst 10 s from second 30: p99, ms** (target 10) | failed, 1,909, 5,931 | **32.8, 13.5, 19.3** |
| The same from second 70 | 60, 733, 631 | 5.8, 6.4, 4.6 |
| After the warm-up: p50, ms | 2.6, 2.1, 2.1 | 0.86, 0.94, 0.90 |
| p99 | 43, 230, 90 | 4.3, 4.7, 4.0 |
| p99.9 | 220, 1,540, 827 | 8.4, 10.4, 8.1 |
| The loaded echo's p99 | 6.2, 4.9, 4.7 | 3.0, 3.4, 3.1 |
| Misses, % (lowest possible 0.52-0.57) | 4.7, 4.7, 4.9 | 0.92, 1.00, 1.02 |
| Hedges, % | 3.1, 3.0, 3.1 | 0.06, 0.09, 0.07 |
| **Checks failed in seconds 0-10, millions** | 3.2, 2.1, 1.4 | **3.4, 3.6, 3.3** |
| In seconds 10-30, thousands | 490, 148, 7 | 29, 9, 144 |
| From second 30, thousands | 734, 42, 11 | None |
| Readers' CPU time per check, µs | 12.2, 12.7, 12.7 | 10.1, 10.2, 10.0 |
| Cores of the drivers | 15.8, 15.0, 15.0 | **17.7, 17.5, 17.7** |
| Peak RSS, MiB | 487, 487, 488 | 487, 486, 487 |
| Second at which the disks were 95% full | 91, 100, 97 | 57, 46, 50 |
| The VM's wait for its host, s | 89, 22, 14 | 59, 37, 61 |

| p99 in ms, from second | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 932d20be, 7341 | failed | failed | failed | failed | failed | failed | 315 | 26 | 59 | 59 | 8.7 | 54 |
| 7342 | failed | 7,799 | failed | 1,909 | 578 | 860 | 140 | 504 | 89 | 733 | 11 | 7.5 |
| 7343 | failed | 6,849 | 8,258 | 5,931 | 385 | 1,237 | 37 | 81 | 38 | 631 | 12 | 7.4 |
| 1c5369e4, 7341 | failed | 2,900 | 385 | 33 | 11 | 13 | 4.7 | 3.6 | 3.9 | 5.8 | 3.5 | 3.6 |
| 7342 | failed | 2,785 | 122 | 14 | 12 | 5.2 | 4.4 | 4.7 | 3.8 | 6.1 | 4.9 | 3.9 |
| 7343 | failed | failed | 266 | 19 | 12 | 12 | 5.1 | 4.5 | 4.0 | 4.6 | 3.3 | 3.6 |

**The target is missed: p99 stays under 10 ms from second 50-60, not 30.** From second 70 it is 1.3-1.4 times the echo's.

**More checks fail in the first 10 s,** 3.3-3.6 million against 1.4-3.2. I did not separate the two likely reasons. The old driver fell seconds behind on its lock, and so sent
many checks after the worst was over. And beyond 65,536 waiting calls a refused check now fails at once, where a retry within 5 s could succeed.

**The drivers took the cores that the readers saved,** so both together use as many as before.

## What stands in the way

- **Seconds 30-60 have too few free cores.** In the last diagnostic runs 1-2 of 32 were idle, C2 still ran on 2-3, and the disks filled at 200-400 MB/s.
  The sending threads themselves started 5-12% of the checks over 1 ms late. p99 falls to 4-5 ms when the fill and most of the compilation have ended.
  Fewer wake-ups would free the most: a client could wait 200 µs for more checks, but it cannot tell an open loop from callers that wait for each answer.
- **The first 5 s.** The readers answered 200,000-400,000 checks/s and refused the rest, with 0.4 cores for each one's event loops, mostly in code that C2 had not compiled.
  Placement by range needs two plans, so about 2 s, and a refused check counts toward no rate.
- **The backlog lasts until second 20-25.** A client holds checks for up to their timeout, so about 2 million wait when the refusals end. The driver's collector then stalled it for 1-3 s at a time.

**Tests.** `FleetUpdatesTest`, `FleetLatencyTest`, `CallContextTest`, `HedgedCallTest`, `ResponsivenessTest`, `DiskMissTest`, `WriteBudgetTest`, `ScanServiceTest`,
`DataPlaneTest` and `CheckEngineTest` each have a case for one of the product's changes. The driver's two fixes have none.

## The bound on waiting calls, alone

Two alternating pairs of e8f9df0d on the idle development machine, with `--warm-up 40 --duration 1` and seeds 7351 and 7352. With the bound, 1.76 and 1.74 million checks failed, and without it 1.72 and 1.62.
p99 of seconds 20-30 was 10 and 34 ms against 8 and 6. So the bound does not explain the cold start's failures, **and has no measured gain.**

It was removed after c21514fb, without a run of a lasting overload. By the code it could not bound a client's memory there: it left out the calls that wait for a connection's window, and those that wait through an outage.
The check timeout bounds all three, now that each client has its own timer. `HedgedCallTest` again requires that a lasting overload fails no call before its timeout.
