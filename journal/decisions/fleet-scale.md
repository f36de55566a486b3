# From 8 readers to 200

The development machine was overloaded (load average 50-175), so every step ran on lent VMs: AMD EPYC, 4 GiB of memory
a core, 24 GiB of free disk. Each figure is from one run unless it says otherwise.

## The machines

| Property | Measured | Consequence |
| --- | --- | --- |
| TCP round trip between idle machines, 32 bytes | p50 2.5, p90 3.6, p99 6.5 ms | One hop alone misses a p99 of 5 ms |
| Throughput of the user-space tunnels | 59 MiB/s to one peer; 732 MiB/s to eight, for 1.6 cores | A hot object must be striped over store shards |
| Tunnel CPU of a driver at 24,000 checks/s | 1.6 cores, beside 1.2 for the driver | Many small drivers |
| First touch of memory | 3.3-4.3 s per GiB, and again 6 s after it is freed | Slow cold starts |
| Disk | 254 MB/s synced writes | |

Two runs were lost to the first-touch cost: drivers with a pre-touched heap of 4 GiB missed their start time.

## Step 1: many readers on one machine of 8 cores and 32 GiB

`roost bench-catalog` with 1 million segments: a 4 GiB reader is ready 5.3 s after launch with 278 MiB resident, and a
1 GiB reader after 6.7 s with 201 MiB. Idle, it sends 2.9 store requests/s.

| Attempt | Result |
| --- | --- |
| 64 readers at once, 40,000 segments | Ready after 104 s; member lists agree 0.7 s later. 2.6 requests/s each, 0.04 of them for membership. |
| 128 at once | Not ready after 3 minutes. With 1/16 of a core, a cold JVM's catalog polls exceed their 1.9 s timeout. |
| 128, one every 0.8 s, C1 only | All 21 sampled readers listed 128 members 2.5 minutes after the last start. Each had 128 inbound connections, answered 75 probes/s and used 5.7% of a core. |
| 200, the same way | The processors were saturated at about 110 members. |

Thread CPU times showed two costs of a join that grow with the fleet on every reader:

1. **Ownership.** Each change of the member list recomputed all 65,536 owners on the cache thread, which also serves
   misses. `Placement.isOwner` stops at the first higher score. In three alternating runs the scan fell from 22-23 ms to
   2.1-2.5 ms with 200 members, and from 121 ms to 2.0 ms with 1,000. The guess that this alone would let 200 readers
   join was wrong: the cache threads fell from 0.9-1.6 cores to 0.2-0.4, but joins still stalled near 120 members.
2. **Listings.** Every reader verified a newcomer by listing and parsing all registrations. It now reads the one
   registration, and lists only when more than 10 newcomers arrive in a second.

## Step 2: faults on 29 machines

16 readers (2 cores, 300 MiB of cache), 8 store shards, 2 writers, 2 check drivers and one machine for publishes, counts
and `bin/check-durability.py`. `local` data, `send` at 24,000 checks/s, which is the 1,500 per reader of `full`.

The first run, at `b4b003d`, failed 188,000 checks in the first 40 s of its cold start, with both cores of each reader
saturated. A reader also took five full collections of 144-170 ms in 80 s, all with the cause `CodeCache GC Threshold`,
and each longer than the 50 ms after which peers reroute. The second run, at `86a6676` with `-XX:SweeperThreshold=90
-XX:+AlwaysPreTouch`, had none with that cause in the two logs inspected, and no failed check in its cold start. That
commit also has a larger heap and load shedding, so the gains are not separated.

| Fault in the second run | Failed checks | p99, ms | Slowest, ms |
| --- | ---: | ---: | ---: |
| None, just before the first fault | 0 | 27 | 232 |
| One reader paused for 12 s | 0 | 25 | 590 |
| Two readers isolated for 12 s | 0 | 37 | 885 |
| One reader cannot send | 0 | 27 | 1,319 |
| One reader cannot receive | 0 | 30 | 578 |
| One reader cut off from the store only | 0 | 36 | 3,162 |
| Readers split 8 and 8; clients reach all | 0 | 508 | 2,163 |
| One reader's machine destroyed | 0 | 23 | 328 |
| Clocks: two readers and both writers by ±1 h, a shard by 10 min | 0 | 19 | 243 |
| Both writers lose power | 0 | 14 | 168 |
| All store machines lose power and restart 2 s later, twice | 15,039 and 14,377 | failed | failed |

Of 10.0 million answers none was wrong or stale. Checks fail by design when the store has been silent for 2 s. All 5,200
versions that the writers acknowledged were intact afterwards, and `roost verify` found no error in 22.2 GB.

Two weaknesses remain. A miss that is in flight when its reader loses the store waits for the 3 s fetch timeout before
it fails over. And when the readers split into equal halves, each half drops the other from its member list, so clients
that reach both presumably alternate between two placements: misses rose to 7%.

## Step 3: 200 readers

### A first attempt whose figures are lost

`full` ran unshrunk once, but the development machine was shut down before the figures were written down. Its two fixes
survive, with what their commit messages say:

| Commit | Symptom | Change |
| --- | --- | --- |
| `b9910b9` | One store shard sent ten times the bytes of the others. Its prefetches were hedged, aborted and requested again, and never cached. | A prefetch is not repeated while in flight, and a range that fails is not prefetched for 30 s. |
| `177f49f` | 200 readers do not colocate the 100 MB opt-out list, so 20 of them answered 68,000 peer requests a second for it. | Each reader copies its own colocated id ranges of it, which halved the fleet's peer requests. |

### Rehearsal: 14 readers of 4 GiB

A fourteenth of `full` at `1c746cb`: 2,400 segments (150 GiB) on 8 one-core shards, 7 readers on each of two 8-core
machines, and 21,000 checks/s from one 4-core driver.

| Phase | Result |
| --- | --- |
| Load | 346 s, at about 55 MiB/s and 0.6 cores a shard |
| Cold start at the full rate, 120 s | 508,208 of 2.5 million checks failed, none was wrong. Reader machines were at 95-98% CPU. A cold count took 159-191 s and read 5.6-6.9x its operands. The global segments, their publishes and the cold counts were not scaled down, so each reader had 14 times its share of them. |
| Caches still filling, 19 MB/s a reader | The one shard inspected had no idle CPU. 211 checks failed in 90 s. |
| Caches full, 70 s | None failed. p50 2.9, p99 19.1 ms; the network alone p50 2.9, p99 14.0 ms. 0.519% misses (bound 0.412%). Reader machines at 50% CPU, shards at 25%. |

So these machines carry the steady state but not a cold start at the full rate: a shard or a tunnel spends 15-20 ms of
CPU per MB. The large run therefore warms up at a lower rate, and has 6 readers a machine.

### The fleet

`full` unshrunk, 2.4 TiB, on 163 machines: 116 store shards (113 of one core), 200 readers on 34 machines of 8 cores, 12
drivers of 4 cores and one machine for publishes, counts and monitoring. 46 machines loaded the data in 484 s, limited
by the shards' CPU at 43-59 MiB/s each. All readers listed 200 members within about 40 s of the last loader's end.

### Hedges kept one shard congested

At `d088d93` the first traffic, only 75,000 checks/s, failed 25% of its checks in every 10 s of 100, with no sign of
recovery. One shard was at 100% CPU with 3,966 connections in `CLOSE-WAIT`: it was serving requests that their senders
had abandoned. Checks of `eu-residents` hung, so it presumably held that segment's 160 kB directory, which all 200
readers need at once.

Each reader hedged the slow read every 130 ms, aborted its oldest attempt after 1 s, and began again after the 3 s
timeout. The hedge budget did not stop that, because reads from the other 115 shards kept refilling it: a reader sent
about 5 repeats a second, and the fleet 1,000. Three changes, measured only together:

1. The delay doubles with each hedge of a fetch.
2. The attempt timeout runs from the newest attempt. The oldest is the one that a congested store answers first.
3. A range whose fetch timed out is not hedged until it has been read.

| Failed checks of one driver in each 10 s from a cold start | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Before, of 62,500 | 18,350 | 16,233 | 15,765 | 15,776 | 15,555 | 15,155 |
| After, of 83,300 | 7,388 | 582 | 47 | 12 | 0 | 0 |

One run each. The shards' JVMs were warmer in the second. S3 would probably absorb such a surge, but a throttled prefix
behaves like this shard.

### The tunnels set the latency

With 12 drivers at 300,000 checks/s, p50 was 20-25 ms, and a bare 32-byte round trip from a driver took as long (p50 22,
p99 102 ms). Each machine's traffic passes through two relay threads, which were at 55-73% of a core on a driver and
75-99% on a reader machine. That run was stopped after 290 s, and 14 drivers of 3 cores were added.

With 26 drivers, five missed their start time by a second, so that run was stopped too. At its 242,000 checks/s one
driver saw p50 8-13 ms, and p99 62-131 ms outside global publishes.

### Failover sustained an overload

The next run stepped from idle to 300,000 checks/s on 26 new drivers, with warm caches. It degraded within 30 s and had
not recovered when it was stopped after about 140 s.

| 131 sampled readers | First 10 s | After 60 s |
| --- | ---: | ---: |
| Bare round trip, p50 | 38 ms | 159 ms |
| Peer requests that failed | 18% | 60% |
| Misses per second | 14,700 | 118,000 |
| Failed checks of one driver | 0.01% | 7-8% |
| Smallest member list | | 102 |

Two loops fed it. Slow owners passed the silence threshold, which was capped at 500 ms, so peers read their data from
the store, over the same saturated tunnels, and dropped them from their member lists. And a read that timed out at its
owner was repeated by the next choice, then by the caller, then by two more readers that the client tried.

The threshold was also too eager without an overload. It rose by 20 ms per false positive and fell by 20 ms a second, so
on a noisy network each event loop settles at one false positive a second. 1% of peer requests failed in every run. With
18 drivers and a gentler start the fleet stayed up, but member lists changed about once a second, presumably for one
machine with 15% steal time, and p99 stayed at 310-530 ms.

Two changes, measured only together:

1. Two false positives double the threshold, up to 1.5 s, and it halves every 16 s. That settles at one in 8 s.
2. For a second after a failed store read, a reader refuses misses outside its own partitions as `overloaded`.

At the same point of the warm-up, failed peer requests fell from 692 to 81 a second, although the network had become
worse (round trip p99 255 ms, three machines with 24-43% steal time). The cost is that on such a network a dead reader
is bypassed after up to 1.5 s, and that a slow one is waited for.

The slow decay is wrong for a small fleet, where a false positive costs little: after a cold start the threshold needs 78 s
to return to 50 ms. With 8 readers on a noisy machine, a pause then delayed checks by 250 and 508 ms, against 244 ms before;
the noise and the threshold were not separated. Since `2a4ba74` the half-life is 0.1 s per reader, from 2 to 16 s.

### The measured runs

The build was `43e599b` plus the change of `4c882cb`. 18 drivers. The 200 readers started cold, got 120,000 checks/s for
50 s, and then ran the following without a pause. Each figure is from one run. [The plot](latency-200-readers.svg)
shows the first two rows.

| Run | Checks | Failed | p50, ms | p99, ms | Bare round trip p50, p99 | Misses |
| --- | ---: | ---: | ---: | ---: | --- | ---: |
| `send`, 600 s after 180 s | 180.0 million | 3,437 | 11.1 | 545 | 8.3, 280 | 0.633% (bound 0.337%) |
| Then 20 readers lost, 80 s | 24 million | 0 | | 1,057, 602, 107, 82 in successive 10 s | | 1.57%, then 0.54% |
| `burst`, its minute | 54 million | 7,041,389 | | failed | 223, over 1,000 | 6.15% |
| `send` at 30,000/s, 25 s, no publishes or counts | 750,442 | 0 | 2.8 | 20.4 | 2.1, 9.0 | |
| `flat`, 60 s after 30 s | 3.6 million | 458 | 3.0 | 143 | 2.6, 28 | 7.5% on 152 sampled readers |

No answer was wrong or stale.

- **Two machines set the tail.** They had 41% and 43% steal time and held 12 readers. Most of the logged failures name one
  of them. In the last minute their steal time fell to 32%, the round trip's p99 to 66 ms, and the checks' p99 to 92-165 ms.
  Waiting for slow readers instead of bypassing them probably raised this p99; no run separates that from the network.
- **Republishing missed its target of 1.2x.** By the end of the run the store had sent 1.3-7.3x the bytes of each version
  of `high-value` or `eu-residents`, and 4.2-22.8x of `opted-out`. The counter covers a version's whole life, mostly 180 s,
  and so includes a count a second whose slow parts are repeated by readers that do not cache them, and every bypass of a
  slow owner. The shares were not separated. The lowest ratio, 1.28x, is from the calmest minute.
- **Cold counts** took 2.0 s at the median and 2.3 s at most (5 counts, 1.14-1.24x their operands' bytes).
- **The regular counts** took 1.07 s at the median. All 200 readers read the excluded segment's directory from one shard
  at once, and a third of all scan requests were hedges. Sending the directory with each part would avoid that; not built.
- **`burst` saturated the machines.** The two changes did not prevent misses from rising tenfold, and some member lists
  still fell to 100. But the fleet recovered under continuing load: 25 s after the burst, misses were below 1%. The 20
  lost readers had been restarted, cold, a minute before it. The shards had no total limit, and served 29,900 requests/s.
- **Balance.** Readers answered 501 to 7,446 checks/s, with a median of 1,737. A colocated segment has only 1,250 id ranges.
- **The total store limit** of 20,000 GET/s was enforced only for `flat`, as 165 a second on each shard. `send` peaked at
  13,863 GET/s in its measured period, 21,548 in its warm-up and 29,650 just after the loss of the readers.
- The publishing driver's result for `flat` was lost, because the fleet was stopped before it had finished.

### Republishing without counts, and power loss

The remaining budget bought 200 readers of 1 GiB on 8 machines, 4 shards and 60 segments with the full-size global ones,
at `cd17ca6`. With 15,000 checks/s and no counts, the store sent 1.10x, 1.10x and 1.12x of a new version of `high-value`
or `eu-residents`, and 1.16x and 1.40x of `opted-out`. Nothing was throttled, and all 9,000 probes in the measured period
were fresh. 1.10x is the floor: the pages once, and 200 copies of the directory. So the switch of versions is probably not what
reads too much at `full`. Counts cannot explain `opted-out` there, because none reads it; bypasses of slow owners might. The rate was too low for readers to copy `opted-out`, which costs a second read by design.

Then all four shards lost power twice during 60 s of publishes. All 791 acknowledged versions were intact.

The step used 460 core-hours: 10 for the rehearsal, 442 for the large fleet and 8 for this one. About a third of the large
fleet's time went to runs that were stopped. Starting drivers 15 s before their start time was a needless loss.

### Equal halves, by reading the code

Clients do not alternate, as step 2 presumed. A client that adopts one half's list contacts only that half, whose replies
carry the same hash. The misses come from each half caching everything again with half of the memory. A split of 9 and 7
does the same, so keeping the list on a tie would fix only one case, and would keep a dead half listed. Left unchanged.

## 1,000 readers, on paper

| Quantity | 200 readers | 1,000 readers |
| --- | --- | --- |
| Catalog polls, all on one key | 500/s | 2,500/s: 45% of a prefix's limit, $2,600 a month |
| Probes per reader | 100/s, a round in 2 s | 100/s, a round in 10 s. Checks find a dead owner sooner. |
| Inbound connections per reader | 449, measured | About 2,000, plus clients |
| Ownership scan per member change | 2.1-2.5 ms, measured | 2.0 ms, measured |
| Directory reads per version of a 328 MB segment | 32 MB, 0.1x | 160 MB, 0.5x, so 1.2x is out of reach |
| Colocated id ranges per reader | 6.25 | 1.25: 29% of readers own none, and the busiest about 5 times the mean |
| A count of cached segments | Runs at the owners | Reads the store: owner assignment stops at 256 readers |

Membership and freshness scale to 1,000. The last three rows do not: they need directories from peers, narrower colocated
ranges and a second level of count coordinators.

## Step 4: one reader per machine, with the planner

Each machine has 4 cores and runs a reader of 4 GiB, a store shard and a driver at 1,500 checks/s. Each row is one run.

### 24 machines, 4,800 segments

| Commit | Result | What followed |
| --- | --- | --- |
| 3b7c2a0 | 69% of the first 30 s's checks failed, and failures lasted 50 s. Caches were 48% full after 228 s, with 1.5% misses. Two stalling readers changed nothing. | A reader managed about 300 GETs/s, queued misses starved prefetch, and a miss read one page. Misses now also read their hot neighbours. Prefetch at 12 MB/s became four times as fast while misses are high. |
| fd0e019 with those changes | 14% failed, for 19 s. With full caches: p99 16.8 ms against an echo of 13.6 ms, 0.54% misses. Republishing read up to 1.29x. Peak RSS passed the limit by under 1 MiB. | Bulk fills got a window and longer timeouts. The warm-up leaked two fetch pools. |
| fb1985b | 17% failed. With full caches: p99 10.0 ms, 0.54% misses, peak RSS 4,039 MiB. Then all readers got SIGTERM and were started 22 s later under the full rate: 19 were ready after 14-21 s and five only after 35 s, and checks failed for about 45 s. Versions that lived through that were read 10-25 times. | Open. The five missed the first member list, and then waited 15 s for a warm handover that an overloaded fleet could not finish. A reader that has not joined serves clients as the replica of everything, which is the suspected cause of the reads and of the overload. |

Killing two readers raised p99 to 74 ms, in bursts every 2 s for 16 s. The first guess was the handover. But the echo
rose too, and only the two drivers beside the killed readers were slow (p99 169-179 ms, against 17-19 ms on three others). Those
VMs presumably stall while they return 4 GiB of freed memory to their host. On this layout, a pause shows the loss of a reader
better than a kill does.

### 200 machines

The total limit of 20,000 GET/s was enforced as 100 GET/s on each shard, which is harsher than one shared limit.

| Commit | Result |
| --- | --- |
| 0e92ce8, twice | Lost to a script error: the shard of `guard/` was limited too, so most catalog polls were throttled. It still showed that the planner removed up to 27 readers for being stale, which cannot help when the store throttles everybody. It now removes a stale reader only if hardly any other is stale. One stale reader refused a million requests in about a minute, because clients retry `store_unavailable` without backoff. |
| 74df8be | With the four metadata shards exempt. Misses used the whole request budget. Prefetch kept 2 connections, and one sampled reader had cached 310 MB after 105 s. Stopped. |
| e930534 | A miss reads every neighbour that is worth prefetching, up to 12 pages on each side. A sampled reader had 1.5 GB after 135 s, and the fleet was 95% full after 355 s. Figures: [benchmarks](../../docs/benchmarks.md#separate-machines). |

The last run is invalid, because peak RSS reached 4,132 MiB. A reader had a credentials thread for each shard of each of
its four store clients. With 200 endpoints on one machine, sharing them took an idle reader from 840 threads and 556 MiB to 45 threads
and 477 MiB. The run has not been repeated since.

Still open: half of the first 30 s's checks fail on a first start, against 9% for f3adcc0 without a total limit. Until the
first rules serve, each global segment lies on a few readers, the machines' CPUs are saturated, and 60,000 cold checks a second
compete for 20,000 GETs. Counts take 432 ms at the median and 2.7 s at p99.

## 24 readers against their targets

Each reader has 4 GiB and shares a 4-core VM with a store shard and a driver of 1,500 checks/s. Traffic passes through
user-space tunnels, so the network is slow, and its speed differs between runs and machines. This is one run.

| | Target | 24 readers |
| --- | --- | --- |
| Commit, seed | | fb1985b, 63 |
| `--scale full` with | | `--segments 4800 --rate 36000 --campaigns 24 --counts-per-hour 720` |
| Total store limit | | None |
| Warm-up and measured period, s | | 200, 99 |
| p50 and p99, ms | | 1.6, 10.0 |
| p99 of the idle echo, and under load, ms | | 21.9, 9.1 |
| p99 over the idle echo's | 1.5 | 0.46 |
| Failed checks | 0 | 0 of 3.6 million |
| Caches 95% full after, s | | 195 |
| Misses, and the lowest possible | 0.5% at 200 | 0.54%, 0.43% |
| Peer requests per check | | 0.004 |
| Busiest reader over the mean | 1.3 | 1.05 |
| Bytes read of a republished global segment | 1.2x | 1.05x, **1.42x** |
| Median count, ms | 250 | **438** |
| Worst 10 s p99 while 2 readers stall, over the one before | 1.5 at 200 | 1.66 |
| p99 in the 10 s after 2 readers are killed, ms | 1.5x the one before | **85** |
| Checks that fail in the first 30 s of a first start | 1% | **17%** |
| Peak RSS, MiB | 4,096 | 4,039 |

- After a kill, the echo's p99 rises as much as the checks' does.
- After all 24 readers were restarted together under the full rate, checks failed for 45 s, and one count failed, which makes
  that run invalid too. Versions that lived through the restart were read 10-25 times.

## 200 readers of 0.3.0

200 readers of 0.3.0 ran `--scale full --workload burst --data-seed 5 --seed 302 --warm-up 380 --duration 540` once, by [these steps](../../docs/workloads.md#separate-machines), without disk caches.
Each shared a 4-core VM with a driver and a store shard, which allowed 100 GET/s from second 60. The network's user-space tunnels are slow.
None of 294 million answers was wrong or stale, and RSS peaked at 4,052 of 4,096 MiB. 27 counts failed after the restart began, so the report calls the run invalid.

| Period | Seconds | p99, ms | Echo p99, ms | Misses | Failed checks |
| --- | --- | ---: | ---: | ---: | ---: |
| First start | 0-30 | | 44-77 | 53% | **1.8 million** (20%) |
| Steady | 380-454 | 9.2 | 8.7 | 0.40% | 1 of 22 million |
| 20 readers paused | 455-470 | 14.3 | 11.0 | 0.67% | 1 |
| One zone paused | 490-530 | 40.7 | 13.2 | 1.12% | 1 |
| Its return | 530-540 | 92.2 | 29.1 | 2.69% | 11 |
| 900,000 checks/s and 300 publishes | 560-620 | 28.3 | 25.2 | 0.56% | 42 |
| All readers stopped and started | 680-730 | | 140-272 | | **9.2 million** |
| The next two minutes | 730-850 | | 17-36 | 81% to 2.4% | **7.3 million** |
| Three minutes after they were ready | 910-920 | 47.6 | 14.4 | 1.23% | 8 |

[An earlier run of 24 readers](fleet-scale.md#24-readers-against-their-targets) also missed the targets for counts (**438 ms** against 250), for p99 after a kill (**85 ms**), and for reads of a republished segment (**1.42x** against 1.2).

## `local` and `rack` before 0.3.0

The `send` workload through the Java client, on 32 cores, from a cold start after `roost create-aot-cache`. Both builds precede 0.3.0.

```sh
bin/roost bench --scale local --seed 91 --warm-up 100 --duration 60
bin/roost bench --scale rack --seed 82 --warm-up 70 --duration 260 --scenario stall:2@120+12 --scenario pause:2@155+10 \
  --scenario rolling-restart:2@195 --scenario kill:2@255+5 --scenario kill:zone@289+41
```

| `local`: 8 readers, 100,000 checks/s | Target | Three runs of 6568646 |
| --- | --- | --- |
| p50, ms | | 0.18-0.19 |
| p99, ms; the idle echo has 1.22-1.51 | Half of 0.2.0's 1.32-1.91 | **1.38-1.98** |
| Misses; the lowest possible is 0.51% | Within 10% of 0.2.0's 0.48% | **0.56-0.57%** |
| Reader CPU per check, µs | Half of 0.2.0's 40 | **35-37** |
| Failed checks in the cold start | 0 | **251-598** |
| Peak RSS, MiB | 512 | 490-494 |

| `rack`: 24 readers, 36,000 checks/s | Target | One run of fb1985b |
| --- | --- | --- |
| p99, ms; the idle echo has 0.37 | 1.5x the echo | **2.3** |
| Reader CPU per check, µs; the echo takes 45 | 1.5x the echo | **190** |
| Round trips per check | One for 95% | 1.000 |
| Checks inside their zone | 85% | 85.9% |
| Busiest reader over the mean | 1.3 | 1.24 |
| Bytes read of a republished global segment | 1.2x | 1.00x |
| Two readers stall, pause or die: rise of the share over 10 ms, points | 0.3 | **0.48**, 0.09, **0.31** |
| Two restart in turn: rise of misses, points | 0.1 | 0.096 |
| A zone dies: misses in the first 10 s, and after 30 s | 1.5%, 1% | 1.13%, 0.75% |
| Failed checks in those faults | 0 | 0 |
