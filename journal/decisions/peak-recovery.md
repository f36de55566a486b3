# Recovery at `peak`: a lost zone and a restart of all

[Run 3 on 48 machines](peak-on-48-machines.md#run-3-b40177d3) missed two targets:

1. A zone is killed and returns: no check fails, and p99 is within 1.5 times the echo's after 30 s.
2. All readers restart: no check fails later than 20 s after the last port has opened.

**Both are still missed.** A lost zone now fails few checks or none, and a restarted fleet recovers by itself, but in twice the target's time.

| | Run 3: b40177d3 | Run 4: 7c8d7780 | Run 5: dfd48c7f |
| --- | --- | --- | --- |
| Zone killed: failed checks in its 50 s | 0.23% | 0 | 4,915 (0.01%), the last after 22 s |
| p99 of the worst 10 s, ms | 14,300 | 181 | 786 |
| The worst 10 s over the echo's p99, from 30 s on | Not back | 1.7 | 1.7 |
| It returns: failed checks | 0.36% | 0 | 0 |
| The worst 10 s over the echo's p99, from 30 s on | Back after 85 s | 1.4 | 1.4 |
| Restart of all: seconds from the last port to the last failed check | Over 81 | 44 | 42 |
| The same from SIGTERM | Over 106 | 58 | 64 |
| Checks failed in its 106 s | 50% | 19% | 15% |

Each column is one run on other lent machines, so the last two do not differ beyond their noise: the echo's p99 before the faults was 30-52 ms in run 4, and 60-158 ms in run 5.

## Run 4: the questions

One machine runs at most 9 readers with a fifth of the segments, and there a lost zone fails no check. It cannot answer these:

1. What delays a plan among 48 loaded readers: the planner's thread, its budget for messages, the network, or each reader's cache thread?
2. Why do a few survivors take most of a lost zone's misses: their share of the checks, their cache's size or metadata budget, or incomplete standby copies?
3. What does a returned zone lack when it takes its slots: pages, compiled code or cores?
4. After a restart of all, how long do the port, the catalog, the member list and the overload each take?

It repeats run 3's layout and faults, with three writers. Its build has temporary counters for refusals, misses and the control plane's delays, and its readers are profiled.

## Run 5: the questions

In run 4 a lost zone failed no check, but after a restart of all, checks failed for 44 s after the last port. Two causes arise only with a million segments and 48 arrivals:
a pass over the saved rates that takes 25-50 s, and a save of those rates for each arrival. Both are fixed, and so are several costs of a reader's start and of a client's retries.

1. How long do checks fail after a restart of all now?
2. Does a lost zone still fail none on another seed, with fewer hedges, and is p99 within 1.5 times the echo's after 30 s?

It has an unchanged build, no profiler and six writers, because three refused some of the publish peak.

## Method

The [layout](peak-on-48-machines.md#method) is run 3's, with the writers and publishers on three machines of 8 cores: 424 cores, and 132 and 130 core-hours. The seeds are 3107, as in run 3, and 5207.
The planner's zone gets SIGKILL at second 325 and is started at 375. All readers get SIGTERM at 494, and each is started when it has exited. A failed check counts in the second for which it was scheduled.

No answer of 601 and 605 million was wrong or stale. Peak RSS was 1,280 MiB, and a check took 53 and 56 µs of the readers' CPU time over the whole run.
By the benchmark's rules both runs are invalid. 2 and 4 counts failed, the logged ones in the restart, and 203 and 42 publishes, the logged ones [in the publish peak](#the-writers).

## Where the time goes in run 5

| Phase | Half, 90%, last of the machines, s | Run 4 | Limit | Why the last were last |
| --- | --- | --- | --- | --- |
| Start: port; ready | 7.1, 8.7, 14; 19, 19, 19 | 6.8, 7.9, 11; 14, 14, 18 | 1 s; 2 s | No tail in readiness |
| After the kill: a member list without the zone | 9.4, 9.5, 9.6 (run 3: 39, and only 8 readers) | 12, 13, 13 | 5 s of silence | No tail. The lease took 2.6 s. |
| The zone's return: port; ready | 5.7, 6.5, 7.8; 31, 32, 32 | 6.4, 7.9, 8.2; 36, 38, 40 | 1 s; 2 s | No tail: the slots move in steps, in run 4 after the warm timeout. |
| From SIGTERM to all: exit | 4.3, 6.1, 13 | 3.7, 5.0, 6.3 | 0 | One late exit |
| Port | 10, 15, 22 | 10, 13, 14 | 1 s | That reader, and three whose hosts took 0.7-1.9 cores |
| Catalog, sampled every 2 s | 11, 16, 24 | 16, 19, 25 | 2 s | Their late ports |
| First member list | 12, 19, 25 | 19, 21, 28 | 2 s | The same |
| 400 of 440 MiB cached | 47, 60, not sampled | 42, 50, not sampled | 4 s, at the disk's 254 MB/s | The cache thread competes with the checks for the cores. |

| Phase | Seconds | p50, p99, ms | p99 of the worst 10 s | Limit: the echo's p50, p99 | Worst ratio of 10 s, and in run 4 | Failed | Waited for the disk, the store |
| --- | --- | --- | ---: | --- | --- | ---: | --- |
| Cold start and warm-up | 0-120 | 8.8, failed | failed | 3.2, 63 | | 1.4%, the last at 117 s (run 4: 1.3%, 92 s) | 2.5%, 0.23% |
| Steady, just after that | 120-140 | 4.1, 114 | 124 | 3.0, 68 | 1.8; 1.3 | 0 | 0.24%, 0.04% |
| Campaign starts | 140-150 | 4.3, 133 | 133 | 3.2, 74 | 1.8; 1.2 | 0 | 0.27%, 0.03% |
| Publish peak, 212 versions/s | 160-220 | 3.9, 93 | 113 | 2.9, 60 | 1.6; 1.5 | 0 | 0.20%, 0.02% |
| Burst | 240-270 | 7.2, 354 | 510 | 4.3, 158 | 2.6; 1.5 | 0 | 0.32%, 0.02% |
| Steady | 270-325 | 3.5, 136 | 303 | 2.7, 104 | 1.4; 1.3 | 0 | 0.31%, 0.02% |
| A zone is killed | 325-355 | 8.1, 414 | 786 | 2.8, 93 | 7.8; 4.3 | 0.016% | 1.9%, 0.19% |
| From 30 s after that | 355-375 | 5.5, 118 | 120 | 2.7, 77 | 1.7; 1.7 | 0 | 0.80%, 0.07% |
| It returns | 375-405 | 5.8, 124 | 147 | 2.8, 80 | 1.9; 2.3 | 0 | 0.70%, 0.03% |
| From 30 s after that | 405-490 | 3.3, 79 | 132 | 2.6, 62 | 1.4; 1.4 | 0 | 0.28%, 0.01% |
| Restart of all | 494-600 | 18, failed | failed | 2.9, 62 | | 15%, the last at 557 s | 2.7%, 0.07% |

The ratios without a fault are worse than run 4's. Its clients hedged 2.1% of the checks and run 5's 1.1-1.4%, but its machines were also quieter, and one run of each cannot separate the two.

| Mean cores of a reader's 4 | Event loops | Collector | Compiler | Other threads | Tunnels | Steal | Idle | Event loops waiting for a core | Disk busy |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Steady | 0.40 | 0.08 | 0.03 | 0.51 | 0.52 | 0.28 | 1.43 | 0.44 | 11% |
| Zone killed (32 survivors) | 0.47 | 0.13 | 0.07 | 0.68 | 0.52 | 0.38 | 0.93 | 0.84 | 13% |
| The returned zone, 5-45 s | 0.26 | 0.08 | 0.67 | 0.99 | 0.33 | 0.10 | 1.08 | 0.38 | 13% |
| Restart of all, 8-16 s | 0.37 | 0.10 | 0.68 | 0.52 | 0.26 | 0.31 | 1.30 | 0.54 | 4% |
| 16-36 s | 0.56 | 0.24 | 0.53 | 0.95 | 0.35 | 0.36 | 0.33 | 1.23 | 12% |
| 36-56 s | 0.45 | 0.20 | 0.55 | 0.91 | 0.41 | 0.32 | 0.46 | 1.07 | 15% |

The tunnels count only their process here, without the kernel's network work, so that column is not comparable with run 3's, and the rows do not add up to 4.

| A survivor, per second | Before | 1-25 s after the kill | 25-50 s | Run 4, 25-50 s | Run 3, 25-50 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| Cache misses | 86 | 1,060 | 351 | 213 | 2,980 |
| Disk reads; store reads for checks | 63; 3 | 656; 69 | 256; 23 | 166; 14 | 1,330; 45 |
| Refusals | 0 | 38 | 3 | 0 | 246 |
| The four busiest survivors' share of the misses | | | 30% | 28% | 58% |

## The changes

None was run alone at this scale, so a gain below also includes the other changes between its two runs.

| Change | Why | What the next run showed |
| --- | --- | --- |
| A report omits its load after a failure or while the cache thread is behind. Short messages have their own budget, and the budget of long ones follows the heap (4670b9bf). | A plan arrives only as the reply to a report. The planner admitted about nine reports, and probes waited for the same budget. | In run 4 no report was refused for the budget, and the list without the zone reached all survivors within a second. That run also has the removal of dead members without a warm wait (7c8d7780). |
| A segment is hot from its slice of the saved rates, instead of from the end of the pass (94eae482). | In run 4 the pass ended 35 s after the port at the median. A reader without hot segments switches to each version at once, and clients force it on all. Half of the single misses were of one class, pages of a replaced large segment that no disk had, and they ended on all readers when 90% of the passes had. | **No gain.** Single checks still missed the disks 40,000-60,000 times a second. The defect is real, but was not the only cause. |
| No save while the fleet restarts (ab851736) | Run 4's planner encoded all rates for every arrival, in 0.3 cores beside 0.5-0.8 of the collector, and nine reports in ten were missing for 25 s. | A member list followed the catalog after 0.7 s instead of 2.6 s, at the median. |
| No catalog lookup for a rate that a full metadata budget refuses (ab851736) | Passes took 45% of the survivors' cache threads while the zone returned, and the lookups 28%. | Not measured |
| A report omits its load after a late reply (424838c4). | After a reply of 1-2 s, the next full report timed out. | It did not keep the lease in place: see below. |

Wrong guesses:

- I expected to change the placement, because four survivors had 58% of the misses and a returned zone took its share while cold. With prompt plans both effects fell to the figures above, so the placement is unchanged.
- I blamed reports that wait behind forwarded checks on one connection. The shedder already exempts such connections.
- A new planner ticks at half its rate for 9 s, and I bounded its catalog scan. The profile then showed 55% of that thread in adding the reported counts, so I dropped the change.

## What stands in the way

| Gap | Measurement | Next step, untried |
| --- | --- | --- |
| A lost zone fails some checks | The logged failures are refusals of store reads. The disks held 8.6 of 10 GiB at the median and 2.3 at least, and the five most refusing survivors had backlogs of 80,000 objects after the kill. 0.3-0.4% of the checks read the store in the first 10 s, and a saturated reader admits 64 such reads. | Repeat with complete standby copies, and let store reads queue longer while the store is idle: it throttled no request. |
| p99 is 1.7 times the echo's without the zone | Event loops wait 0.84 cores for 0.47 that they run, and 0.07% of the checks still wait for the store. A batch waits for its slowest id. | The same |
| After a restart, misses that no disk can answer last for 35 s | 50,000 single checks and 350,000 batched ids a second, and readers refuse 200,000 requests/s. They come in bursts on each reader, and `opted-out` had a new version every 2.2 s. Run 4's cache threads queued a task for up to 1.5 s, while a switch is deferred for 1.7 s. So new versions probably outrun their loads, but run 5 had no counters to show it. | Run a hot segment's derivation ahead of the cache thread's other tasks, and admit a miss that waits for a derivation as no store read. |
| The cores are saturated until the caches are full | 0.33 cores are idle, the compiler takes 0.55 for 40 s, and half of the caches are full only 37 s after the median port. Clients hedge 100,000-200,000 times a second meanwhile. | Stop hedging while most replies are refusals. |
| An overloaded planner loses its lease | Three planners let it expire for lack of reports, and it changed hands four times in seconds 36-45 after SIGTERM. Run 4, in which answered probes still counted as a majority, kept one planner. | Give control messages an event loop of their own. |

## The writers

The writers did not carry the publish peak of 250 versions/s: three published 190 a second, and six 212, on machines with idle cores. A load took 1.8-2.2 s at the median, and 65-85 s at p99.
The publishers gave up after 2 minutes of `429`. Three logged loads failed with "no bytes arrived for 60000 ms", and I did not find out which side had stalled.
The test store has one server for all pointers, which may be the limit. Publishes through writers need a run of their own.
