# The collapse after a fault

**Problem.** [On 48 machines](peak-on-48-machines.md#the-loss-of-a-zone), a paused zone failed 25-41% of the checks, although about 85% of them were hits, and the failures outlasted the fault.
Cold starts and restarts did the same.

**Method.** A third of `peak-local`, with a third of its data again: `--segments 67000 --tenants 133 --id-count 109000000 --shrink 3 --campaigns 4 --publishes-per-hour 12000 --store-reads-per-reader 611`,
with three readers, caches of 64 MiB and disks of 1 GiB in tmpfs. The readers are pinned, since survivors would otherwise inherit the cores of the paused ones.
Unless stated, a figure is one run on seven cores of a VM at a load average of about 100, where the same build varies severalfold.

**Roofline.** With 18,000 checks/s, a survivor's event loops need 0.3-0.45 cores. So one core is enough, and everything else could wait.

## Cause 1: the scheduler is fair

With one core for each survivor, checks failed by timeout, and **the readers refused almost none**. The event loops ran for 0.12-0.19 cores, and waited for a core eight times as long.
The collector took 0.25, the compilers 0.14, and the disk fill, its reads and the cache thread most of the rest. The fill and its reads were half of the allocation.
The old signal of saturation needs a read of 8 KiB and a round of 20 ms, and slowed only scans and store reads for checks.

| Option | Verdict |
| --- | --- |
| `SCHED_IDLE` or a high nice value for the fill | Not built. A starved thread in Java code delays safepoints, and holds locks that event loops take. |
| Pause the fill for 250 ms after each late round | Not built. Each resumption would be a burst at full speed. |
| The run-queue delay from `/proc` | Not built. It misses the collector's pacer and locks, and exists only on Linux. |
| **A timer's lateness on each busy event loop, less the part in which that loop ran.** Over 5 ms halves the fill's share of time, which doubles again in 0.5 s. | Chosen (55b347db) |
| A floor of a sixteenth | No failures, but the fill wrote 1-2 MB/s and its backlog grew. It is an eighth, and on one core the backlog still does not shrink. |

Three readers with heaps of 84 MiB, at 36,000 checks/s. They start cold on four shared cores, get one each at second 40, and one is paused in seconds 48-78.

| | Failed before second 48 | After it | Degenerated collections |
| --- | ---: | ---: | ---: |
| 6f2a82e1, profiled | 148,000 | 269,000 | 123 |
| With the share and a floor of a sixteenth, profiled | 167,000 | 0 | Not counted |
| 66dca274, which never left its cold start | 847,000 | 838,000 | 151 |
| With the share and a floor of an eighth | 269,000 | 103 | 7 |

Three alternating runs of 8dca7cde and 55b347db on an idle 32-core VM, with default heaps and seed 5021. The three fleets ran at the same time on separate cores, and the first pair had a busy host.
"p99" is the median of the seconds' p99, in ms.

| Cores of a reader, checks/s | Phase | Before | After |
| --- | --- | --- | --- |
| 1, 24,000 | Cold start: thousands failed | 339, 329, 84 | 144, 61, 139 |
| | Its p99 | failed, failed, 135 | 282, 34, 50 |
| | Zone paused: failed | 0, 29,644, 0 | 0, 0, 0 |
| | Its p99 | 90, 2,195, 6 | 37, 14, 20 |
| 2, 63,000 | Cold start: thousands failed, two fleets | 53, 73; 73, 41; 30, 44 | 73, 77; 18, 40; 34, 51 |
| | Zone paused: p99. None failed. | 4, 4, 3 | 5, 3, 3 |
| | Restart of all: second of the last failure | 15, 13, 15 | 15, 12, 11 |
| | Its p99 | 2,118, 374, 2,126 | 780, 30, 20 |

So it helps where cores are short, and is within the noise elsewhere. On one core it lost the third pair. **Its cost:** the disks fill later, so 4-32% more checks waited for the store in a cold start.

## Cause 2: a slow reader was taken for a dead one

Six cold readers on four cores still failed a third of their checks for 80 s, and forwarded a third of their calls. Counters by role showed that most misses were on readers that were neither replica nor standby.
Clients had sent them there because the replica was *unresponsive*. That state began when any one of eight connections was idle, although a busy reader serves its connections in turns.
It ended only when a probe was answered, which queued behind the checks. The substitute forwarded the check to the same replica, or loaded the page and evicted its own.

Now any response ends the state, and a response on another connection prevents it. The calls of a connection that alone is silent move after 1.5 s instead of 0.1 s, unless a hedge has answered them.

| Six readers with 32 MiB caches on four cores, 10,000 checks/s for 50 s | Failed | Last failure | Bypasses, and their mean duration | Forwarded per second, from 30 s |
| --- | ---: | --- | --- | ---: |
| With the share | 217,000 | Still a third at the end | 877, 2.0 s | 2,050-2,750 |
| And this change (8e4f0c60) | 118,000 | Before 40 s | 473, 0.9 s | 80-300 |
| And the early refusal below (5cff1ac4) | 19,000 | Before 15 s | Not counted | 30-40 |

The last row probably also had a quieter machine, and was not repeated.

## Cause 3: a refusal came after the routing

Only a full queue of store reads refused a miss early, and only a single check whose operands had no peer and no disk copy. In a cold start the heap budget fills first, mostly with forwarded checks.
Each further miss built its cells, routes and lookups, and then a message. Now a check or a batch that finds that budget full gets a shared exception before any of this. Parts from peers and batches that are too large for the event loop still do not.

## Wrong guesses

- **That refused and retried misses were the root.** In the reproduction they were a consequence. Retries stayed at a few percent of the calls, except in bursts of some seconds.
- **That overdue replicas swap their traffic with their standbys.** That was under 5% of the redirections in the collapse, so the rule is unchanged.
- **That the compiler's repeated work is the cost of a start.** Without uncommon traps (`PerMethodTrapLimit=0`), a restart failed 591,000 checks against 693,000, which is noise.

## Two questions from the large run

- **Why did paused readers stay members for 21 s?** By the code, the planner removes that many from its target after 5 s, and then waits up to 15 s for the survivors to be warm. `roost_members` counts the serving list. Here it changed after 18-20 s. Clients bypass them meanwhile.
- **Why did a fleet take 13-22 s to stop?** Probably not by draining into itself: with no staying member, the planner keeps the placement. A saturated fleet of 6f2a82e1 took 13 s here too, and with the share 3 s in three runs. I did not find which wait had grown.

## Open: C1 starves on one core

A reader needs about 10,000 methods compiled. On one core its only C1 thread completes 3,000 in the warm-up, and then 60-200 a second beside the traffic, so much of the code is interpreted for over 45 s.

| Restart of three readers on three shared cores, at 24,000 checks/s | Warm-up rounds of 48 | Failed in 45 s | Recovered |
| --- | ---: | ---: | --- |
| 6f2a82e1 | 0 | 877,000 | No |
| With the share | 1 | 693,000 | No |
| And `TieredStopAtLevel=1`, which gives two C1 threads and no C2 | 8 | 272,000 | Within about 10 s of the port |

That option would cost a warm reader its optimized probes, and HotSpot has no flag for two C1 threads beside one of C2. Untried: a warm-up that lasts until C1's queue is empty, and a lower priority for C2 alone.
Also unchanged: the time from exec to ready, the CPU time of an admitted miss, the priority of prefetch, and checks that wait for a disk read after their caller has left.

**Tests.** `CpuShortageTest` runs the real sampler and share on a model of one fairly scheduled core, where the backlog grows without them. `ResponsivenessTest` and `CheckEngineTest` cover the other two causes. None of them runs a whole fleet into the collapse.
