# A reader's heap under the peak workload

**Problem.** a37d18da failed 96% of the checks at `peak-local`, and collapsed at 40% of the rate at `peak` ([the table](peak-on-48-machines.md)).
In both, the collector's thread ran without a break while the event loops slept.

Unless stated, figures are single runs of a third of `peak-local` on 12 cores of a busy VM: `--readers 3 --segments 67000 --tenants 133
--id-count 109000000 --rate 63000 --campaigns 4 --publishes-per-hour 24000 --store-reads-per-reader 611`. The client, the disk fill and the planner
changed between some of them, so only rows that say so isolate one change.

## Roofline

A reader gets 10,500 calls a second. An echo costs 21-39 µs on that VM, so the floor is 0.2-0.4 cores. A cached check needs no allocation,
so the collector's floor is zero. Its real cost is (live objects x time to mark one) x (allocation rate / free heap).
With 0.9-1.1 million objects a cycle took 250 ms. With 25 MB free and 80 MB/s allocated, a cycle must end within 310 ms, and under CPU
contention it does not. Shenandoah then makes every allocating thread sleep 10 ms for each buffer, and an event loop's buffers are the smallest.

## What was tried

| Change | Evidence | Result |
| --- | --- | --- |
| Invalidate resolutions by segment (cf4ac528) | One generation covered the whole catalog. At 20 versions a second, a rarely used expression resolved all its operands again for nearly every check, under one lock: 16% of a cold reader's allocation. | All event-loop allocation of a warm reader is now 4-7% of the total. Kept. |
| Seek a catalog row without restoring names (3c3eff70) | A name buffer for each lookup was 5.5% of the allocation | Kept. Not timed alone. |
| CLOCK in the expression cache (82b716c5) | At `peak`, parsing was 17% of the allocation | Kept. Not timed alone. |
| A heap of 56 MiB plus a ninth of the limit (7b49aadf) | At `peak`, 152 of 262 MiB were live | 510 MiB at 4 GiB, and the same 112 at 512 MiB. The cache falls from 86% to 80% of 4 GiB. |
| Start a cycle at 30% free instead of 10% (c573d3ed) | A quiet reader started with 11 MB free. A fill that began then caused pauses of 44 and 315 ms. | Necessary, but spikes of 200-650 ms remained |
| No pacing | | Stop-the-world cycles of 120-210 ms at each spike, and up to 1.1 s in a cold start on 9 cores. Rejected. |
| Pace only after half of the free heap, two collector threads and huge pages (467a5ba1) | The pacer stalled event loops even in cycles that ended in time | Same build and seed, together: the worst 10 s fell from **532 to 8.1 ms**, the readers from 4.2 to 3.3 cores, and the cold start's failures from 366,000 to 167,000. The first run had a profiler attached. Huge pages alone took marking from 75 to 68 ms. |
| Generational Shenandoah | One of three readers in one run at 20,000 checks/s | 0.23 cores of collection against 0.16. Rejected. |
| G1 with a 5 ms target | The same run | 0.03 cores, but pauses of 7.3 ms at the median, several a second. Rejected. |
| No class unloading and no code aging | One of three readers | Marking doubled, since it then scans the code cache. Rejected. |
| A lower priority for C2, fills and scans | A cold start on 9 cores | 589,000 failures against 664,000, which is within the noise. Rejected. |
| Prefetch all operands of a single check in short loops | A probe has about 12 dependent loads, and took 2.8 µs | Probe time relative to the reply's system call: 0.80 and 1.00 with it, 0.99 without, on three readers of one run. Rejected, and not committed: it was 30 lines that called `PageStore.probeAll` and discarded the result. |

I did not try to shrink the live objects. No class has more than an eighth of them, and sharing the expressions' operands would save about 15%.
A heap that follows the catalog's size would give small stores their 6% of cache back. It needs the collector to keep to a soft limit, which I did not test.

## Handovers

With that, every phase without a fault stayed under 10 ms. A rolling restart failed no check, but each handover gave 2-3 s with a p99 of 200-600 ms.

**Wrong guess: the new process's code is cold.** Its event loops spent 2% of a core in the interpreter and about 10% in C1 code. The warm-up now
has unions and large batches anyway.

**One cause was the meaning of "warm".** A page on disk counted as a fiftieth of a miss, even beside a holder that has it in memory. Without that discount,
and with a paced disk sweep, the worst 10 s of one restart fell from 401 to 73 ms, and the returning reader made 150 disk reads in its first second.

**Another is open.** When the target changes, the two remaining readers evict 15% of their pages, and their disk reads rise from 300 to 2,500 a second until
the switch. I suspected the standby share, and ranks that divide by the target's number of copies while the old placement still serves. [The first was half right](#standby-copies-are-for-hedges).

## The cold start

A first start at the full rate saturates the cores for 20-30 s. Of a reader's 2.9 cores, the compilers take 0.6, the event loops 0.5, collection 0.4,
and the disk fill and store reads 0.9. C2 works without a break for the first minute, 60 s in all, and two thirds of that is for the cache and the
evaluator, whose `MemorySegment` accesses inline deeply: it compiled `EliasFano.encodePage` 15 times, for 3 s. JDK 25 caches no machine code.
With the whole `peak-local` on the 19 cores that a busy machine gave it, c573d3ed still failed 99% of the checks for 100 s.

## The whole `peak-local`, 9084b381

One run on the same VM, now idle: `--scale peak-local --seed 3031 --warm-up 100 --duration 200 --echo-duration 3 --scenario kill:zone@262+60`.
Of 61 million verified checks none was wrong or stale. 535,000 failed in the first 30 s, and none later. [The plot](peak-local-9084b381.svg) shows each second.

| Phase | p50 of its 10 s periods, ms | p99 of the worst 10 s, ms | Why |
| --- | ---: | ---: | --- |
| The limit: the echo under load | 0.32 | 4.5 (whole run) | |
| Steady | 0.4-1.8 | 21 | Its first 10 s, in which the disks still took 200 MB/s |
| Campaign starts | 0.9 | 12.7 | 16,000 misses in their first second, which the disks answered |
| Publish peak | 0.7-0.9 | 12.0 | The readers took 20 cores and the driver 6, of 32 |
| Burst | 0.6-1.0 | 10.5 | The same |
| A zone is killed | 0.7-1.1 | 573, and under 10 from 24 s | See below |

Two leads remained, which the next sections follow:

- **The kill itself cost little:** p99 was 17.5 ms in its second, and under 10 in the next four. The 500-750 ms came 5 s later, which is when the planner removes that many readers.
  Store reads for checks then rose to 120-330 a second. So the new placement, or the fill that it starts, seems worse than the standbys alone.
- **A reader took 1.9-2.2 cores, where one of three took 1.1** at the same rate. I did not profile that. The disks of 3 GiB were full and still took 60 MB/s.

## The collector never stopped

A profile of the whole `peak-local` on 6f2a82e1 showed what a third of it had hidden: **the collector took 8.5 of the readers' 19 cores**, at only 12 MB/s of allocation each.
By the roofline above, 59 MB of live objects in 112 need a cycle of 0.2 core-seconds every 3 s, which is 0.6 cores for all nine.

Two of my own changes in the table above had caused it together. Huge pages make Shenandoah's regions 2 MiB instead of 256 KiB, and it leaves a region alone below 25% garbage, so 72-76 MB were in use after a cycle.
With the reserve for copying, that left 30.2% free, and I had told it to start at 30%. A third of the catalog has 15 MB fewer live objects, and stayed clear of that threshold.
The same arithmetic fits the collapse at `peak`, where 386-406 of 510 MiB remained after a cycle. The 56 large regions also made a cold start's cycles degenerate into pauses of 300-500 ms.

| Options, each on one of three readers in one run | Live, MB | In use after a cycle | Marking, ms |
| --- | ---: | ---: | ---: |
| Huge pages, start at 20% free | 42 | 59 | 68 |
| None | 46 | 55 | 79 |
| None, and regions are collected from 10% garbage (66dca274) | 45 | 52 | 76 |

Six cycles of a whole run still degenerated, into pauses of 27-41 ms. I guessed that copying exhausted its reserve, and let a cycle plan for only 55% of it. That changed nothing, and is removed:
the log shows that bursts of allocation use up the 22 MB that are free at the start.
Mapping the AOT cache without relocation made 26 MB of it clean, but the resident size counts those too. Rejected.

## Standby copies are for hedges

I had thought of a standby's copies as insurance against a crash. Counting each miss by role showed their daily use: a client hedges up to 2.5% of its calls to the standby, and sends it *all* calls
while the replica is 3 ms overdue. If the standby lacks them, it reads 8 operands from its disk for each, becomes overdue itself, and the two swap their traffic for seconds.

| Cause, in a third of `peak-local` | Evidence | Fix | p99 of the 10 s in which a reader returns |
| --- | --- | --- | ---: |
| Roles followed the target's standby, but clients follow the serving one | At the change each survivor evicted 1,500-1,800 pages with no role, and then missed 3,900 times a second, nearly all in them | A standby of either placement keeps its copies (b4a2d8b9) | 41 ms before; 26 and 2.3 after |
| The planner priced the pages that copies displace as store reads, also beside a disk | While a reader was away, the copies' share fell from 8.7% to 1.2%. Pages were evicted for others with a thousandth of their hits per byte. | A reader with a disk reports a fiftieth of its marginal hit rate (0c18de28) | Not timed alone |

Without disks, the same third held 7.4 ms through a restart and a kill, in one run.
Not tried: letting a standby drop a hedge that it cannot answer from memory. The wire format does not say which requests are hedges.

## The whole `peak-local`, 3d71b9d1

This has the three changes above, and those of [the collapse](collapse-after-a-fault.md) and the disk's churn up to then. One run each, on the same VM. The earlier one lost its zone 7 s before the burst, so its faults do not compare.

| Readers' cores, steady | Collector | Event loops | Disk fill | Cache thread | Compiler | All | Limit |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 6f2a82e1 | 8.45 | 4.82 | 2.23 | 0.73 | 0.61 | 19.0 | |
| 3d71b9d1 | 0.87 | 5.09 | 0.18 | 0.61 | 0.46 | 8.3 | 2.3: an echo for each call |

The worst 10 s had a p99 of 2.5 ms in the burst, 6.4 in a restart, 13 after a zone's death, **30 at its return and 25 in the publish peak**. No check failed after second 20.

What remained lasted 1-3 s, and began whenever the target changed. All readers then loaded 30-60 MB a second from their disks, ran 4-5 collections a second, and together took 22 cores instead of 12.
No allocation site had over 4% of it. Prefetch had been limited to 96 reads in flight, which is a rate only at the store's 50 ms.

**Rejected: at most 500 prefetches a second on a warm reader** (ef0a92d3, removed by b40177d3). One whole run each, with one seed; the p99 is that of the worst 10 s, in ms.

| | Cold start: failed, until second | Publish peak | Restart | A zone dies | It returns |
| --- | --- | ---: | ---: | ---: | ---: |
| 3d71b9d1 | 229,000, 20 | 25 | 6.4 | 13 | 30 |
| With the limit | 556,000, 30 | 7.6 | 9.3 | 47 | 19 |
| Without it, otherwise the same (b40177d3, [plot](../../docs/peak-local.svg)) | 173,000, 20 | 5.1 | 8.3 | 39 | 33 |

The collections stayed as frequent, and lasted for more seconds. A new fleet is also "warm" before its first check, so the limit applied to its cold start; other builds ran during that run's first minutes, and
[three idle runs](peak-benchmark.md) with the limit failed only 130,000-167,000. So the limit showed no gain, and I cannot show that it did harm.

**A mistake.** I tried nine readers on 11 cores at 40,000 checks/s to save the machine. They never left their cold start in four minutes: cycles took 0.7 s, pauses up to 2.3 s, and clients failed over to readers without the data.
