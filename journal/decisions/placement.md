# Placement of large segments

## Problem

Placing a partition by segment name and id range spreads load evenly, but the three operands of
`a AND b EXCLUDING c` then have three owners at almost every id. A check needs peer requests, and a
count finds only one operand in the cache of the reader that evaluates a range. The rival places
large segments by id range alone (colocation). Its partitions must be narrow for an even load, 32
chunks or 256 KiB of bitmaps, so reading by owner takes four times the GETs.

## Measurement

Three segments of 2 billion ids (328 MB each), 8 readers of 512 MiB with `--cache-limit 250MiB`,
store latency 20-80 ms. The builds alternated, three times each, on fresh readers. Each run made one
cold count, one check per page to fill the caches, 5,000 sequential expression checks through the
Java client, and four counts. Peer bytes are the readers' TCP counters and include membership probes.

The 32-core machine had a load average of 117-183 from other jobs. Requests and bytes are reliable;
times are useful only as ratios.

| | Colocated from 64 MiB | By name and range (commit `27a3229`) |
| --- | --- | --- |
| Check p50, µs | 333, 511, 330 | 839, 1,012, 1,008 |
| Check p99, ms | 6.8, 4.5, 6.3 | 5.5, 5.7, 6.0 |
| Peer bytes per check | 31, 22, 20 | 102, 97, 97 |
| First cold count, s | 5.7, 2.3, 2.4 | 3.6, 2.5, 1.8 |
| Its GETs | 929, 869, 878 | 881, 876, 864 |
| Counts with full caches, ms | 128-381, 75-175, 105-401 | 837-1,377, 919-1,125, 642-989 |
| Their GETs and store bytes | 0 | 539-554, 566 MB |
| Peer bytes per count | 45-57 KB | 37-50 KB |

Without colocation a count follows the owners of its largest operand and reads the other two from
the store. Fetching them from their owners was not built: it would move the same 566 MB between
readers, over the event loops that answer checks.

## Decision

Colocate. The p50 of an expression check falls by half or more, and a cached count reads nothing.
The p99 and the cold times do not separate the two at this noise level.

The expected cost, more GETs for a cold count, is real only if a cold count follows the owners: 2,888
and 2,963 GETs measured. A cold count therefore ignores placement and gives each reader one
contiguous range (864-877 GETs). In exchange it leaves only an eighth of its pages at their owners,
so a repeated count follows the owners once if the caches have free space.

## Colocation in a large fleet

Colocating everything from 64 MiB was right for 8 readers and wrong for 200. At `full` scale about a
quarter of the segments are that large. Each reader then owns 1/200 of each, sees one or two of its
checks in ten minutes, cannot tell a popular one from another, and reads every directory itself.

`roost bench-cache --scale full --cache 3450MiB --warm-up 200 --duration 100`, seed 1, with a lowest
possible miss ratio of 0.345%:

| Colocated from | Other partitions up to | Misses | At 300 s | GETs per 1,000 checks |
| --- | --- | ---: | ---: | ---: |
| 64 MiB | 2 MiB | | 0.97% | 32 (from 300 to 500 s) |
| 64 MiB | 16 MiB | 0.929% | 0.87% | 32 |
| 256 MiB | 8 MiB | 0.732% | 0.65% | 22 |
| 256 MiB | 16 MiB | 0.699% | 0.62% | 21 |
| Never | 16 MiB | 0.609% | 0.53% | 14 |

So the threshold now grows with the fleet, at 2 MiB a reader from 64 to 256 MiB. It stops at 256 MiB
because a count of two global segments would otherwise read them from the store every time. Partitions
are 8 MiB rather than 16 because the 100 MB opt-out list, which a third of all checks probe, would lie
on only 10 readers. The threshold moves in steps of 16 MiB at 33, 41, ... 121 readers, and the segments
of one step then change owners without a handover.

## One owner per partition at `rack` scale

`roost bench --scale rack --seed 52 --warm-up 120 --duration 70 --scenario stall:2@160+20 --reader-launcher LAUNCHER`,
alternating on an idle 32-core AMD EPYC VM. Both columns use the driver and client of 49abd6d, and have the same placement.
No answer was wrong or stale, and no check failed after the warm-up.

| Readers of | f3adcc0 | 49abd6d |
| --- | --- | --- |
| p99 before the stall, ms | 3.26, 3.46, 3.87 | 3.36, 3.34, 3.60 |
| p99 of the idle echo, ms | 2.91, 2.53, 2.34 | 2.82, 2.59, 2.62 |
| p99 while 2 of 24 readers stall, ms | 68, 67, 72 | 69, 64, 76 |
| Rise of the share over 10 ms in the worst 10 s, points | 4.8, 4.4, 6.9 | 5.2, 3.8, 10.7 |
| Round trips per check | 1.58, 1.57, 1.57 | 1.57, 1.57, 1.57 |
| Requests of the busiest reader over the mean | 10.1, 10.2, 10.1 | 10.2, 10.1, 10.1 |
| Client requests that go to the client's zone, % | 33, 33, 33 | 33, 33, 33 |
| Misses, %; the lowest possible is 0.347 | 0.440, 0.443, 0.438 | 0.437, 0.438, 0.439 |
| Bytes read of a republished global segment over its size, at most | 24.5, 25.6, 25.4 | 25.2, 24.5, 25.4 |
| Reader CPU per check, µs | 174, 183, 191 | 173, 174, 185 |

## An assignment instead of a formula

The table above shows the formula's limits: its partitions are wider than `rack`'s whole id space, and one owner puts every
slow reader in the tail. Placement became data that one planner computes from fleet-wide rates.

### One round trip for an expression

| Design | Where it wins | Why it loses elsewhere |
| --- | --- | --- |
| Copy the shared operands to every reader, and leave the audience where its name puts it | `rack`: the two shared operands have 2.7 MB. 99.99% of checks took one round trip, and a new campaign needs no planning. | At `full` they have 430 MB, a ninth of every cache, and a republish would move 65 GB (calculated). |
| Place all operands by id range alone | `full`: 0.008 peer requests per check on 200 machines, against 0.23 | At `rack` a page spans 4 to 250 range slots, so most readers would hold every audience (calculated). |

Both are built, and the planner chooses by size. Its evidence is the checks that were forwarded. That evidence disappears once
the operands are colocated, so a rule stays while its segment is hot. The first version ranked operands by rate, and copied an
audience to every reader, because all rates are equal while they ramp up. It now ranks them by how many forwarded checks name them.

Range slots are in a table and not hashed: 313 slots with three replicas give each of 200 readers 4.7, and hashing would give
the busiest about twice that (calculated).

### Who rates and places

The rival, in which each first replica decides on its own copies, was not built again. f3adcc0's `HotCopies` was of that kind, and its
figures are above. A reader that holds a two-hundredth of a segment cannot rate it, and clients cannot learn 200 readers' decisions
cheaply. The long tail keeps a local part: listing 20,000 second copies would make the assignment large, so each standby picks
its own by the planner's rates, and callers only know its rank.

### The share for copies

`roost bench-cache --scale rack --cache 170MiB --seed 83 --copy-share PERCENT --warm-up 100 --duration 60`, one run each. The
lowest possible miss ratio without copies is 0.390%.

| Share | Misses | Checks on data with one copy | Inside their zone | Busiest reader over the mean |
| ---: | ---: | ---: | ---: | ---: |
| 2% | 0.506% | 10.1% | 64.4% | 2.26 |
| 10% | 0.515% | 3.5% | 87.9% | 1.39 |
| 30% | 0.665% | 1.7% | 91.9% | 1.32 |

10% stays. With `--scale full --readers 1000` at the same total rate, 99.0% of checks took one round trip and 94.9% stayed in
their zone, but the busiest reader had 1.86 times the mean.

### Rates that arrive all at once

On one machine, the first valid `rack` run (74df8be, 21 cores) had a p99 of 23-219 ms in two of every three 10 s windows, and the
delay was the driver's own lag. Every 15 s, all 24 readers applied 40,000 rates at the same moment. Each now pauses for a random
time between slices. In the next run (32 cores, so not the same conditions) the undisturbed windows had 1.1-4.0 ms.

## The runs of 6568646 and fb1985b beside 0.2.0

`local` has 8 readers of 512 MiB at 100,000 checks/s on 32 cores. The two commits ran alternately.

```sh
bin/roost bench --scale local --seed 91 --warm-up 100 --duration 60
```

| `local` | Target | 6568646 | f3adcc0 |
| --- | --- | --- | --- |
| p50, ms | | 0.19, 0.18, 0.18 | 0.19, 0.19, 0.20 |
| p99, ms | Half of f3adcc0's | **1.98, 1.38, 1.58** | 1.32, 1.70, 1.91 |
| p99 of the idle echo, ms | | 1.51, 1.22, 1.31 | |
| Misses, % | Within 10% of f3adcc0's | **0.563, 0.559, 0.566** | 0.476, 0.474, 0.477 |
| Cache of a reader, MiB, and the lowest possible misses for it | | 170, 0.509% | 184, 0.435% |
| Reader CPU per check, µs | Half of f3adcc0's | **37, 35, 36** | 39, 40, 40 |
| Median count, ms | | 47, 39, 49 | 150, 163, 160 |
| Failed checks in the cold start | 0 | **251, 598, 408** | 1,978, 2,661, 4,929 |
| Peak RSS, MiB | 512 | 490, 491, 494 | 477, 472, 476 |

`rack` has 24 readers of 512 MiB on 32 cores. The figures are from one run of fb1985b, and those of f3adcc0's readers from
three earlier runs on another seed and a slower host.

```sh
bin/roost bench --scale rack --seed 82 --warm-up 70 --duration 260 --scenario stall:2@120+12 --scenario pause:2@155+10 \
  --scenario rolling-restart:2@195 --scenario kill:2@255+5 --scenario kill:zone@289+41
```

| `rack`, before the faults | Target | fb1985b | f3adcc0 |
| --- | --- | --- | --- |
| p99, and the idle echo's, ms | 1.5x the echo | **2.3**, 0.37 | 3.3-3.9, 2.3-2.9 |
| Round trips per check | One for 95% | 1.000 | 1.57 |
| Busiest reader over the mean | 1.3 | 1.24 | 10.1 |
| Checks inside their zone | 85% | 85.9% | At most 33% |
| Misses, and the lowest possible | | 0.57%, 0.39% | 0.44%, 0.35% |
| Bytes read of a republished global segment | 1.2x | 1.00x | 25x |
| Reader CPU per check, µs; the echo takes 45 | 1.5x the echo | **190** | 174-191 |

| Fault at `rack`; no check failed | Target | fb1985b | f3adcc0 |
| --- | --- | --- | --- |
| Two readers stall: rise of the share over 10 ms, points | 0.3 | **0.48** | 4.4-6.9 |
| Two are paused, or killed | 0.3 | 0.09, **0.31** | |
| Two restart in turn: rise of misses, points | 0.1 | 0.096 | |
| A zone dies: misses in the first 10 s, and after 30 s | 1.5%, 1% | 1.13%, 0.75% | |

## Exact rules in 0.6.0

### Placement

Each version is cut into partitions, which are aligned id ranges. Their widths follow the data and the size of a
reader's cache, never the number of readers. Every partition ranks the readers, taking the zones (`--zone`) in turn. The
first few are its *replicas*, and only one of them reads it from the store; the others
fill from a peer. Placement is only a hint: readers that disagree about it miss more often, but answer
correctly.

One reader is the *planner*. All readers report their probes to it, and it replies with fleet-wide rates and the
*assignment*: the members, and a rule for each hot segment. Replies to clients carry the assignment's epoch.

| Segment | Placed | Replicas |
| --- | --- | --- |
| Rarely used | By name, in partitions of up to 1/32 of a cache | One. The second reader is a *standby*, which keeps the partitions with the most hits per byte. |
| Hot | By name | One per zone, at least two, and more if the load needs them |
| Up to 4 MiB, and checked together with other segments | On every reader | All |
| Hot and large, or checked together with other large segments | By id range alone, so that one reader holds all operands of a check | One per zone, at least two, and more in a fleet of hundreds |
| *Local*: it spans at most a quarter to a half of the ids, as a tenant's segments do | By id range, if the catalog of a new fleet has little else, or once many checks of several such segments are forwarded | One and a standby, or more during a large send |

Tenants whose ids overlap or interleave have no local segments, so only their hot operands lie together.

Copies take at most a tenth of the fleet's cache, and less if the pages that they displace would get over 0.03% of the probes. A slow
reader then shows in p99, and more memory is the cure. Only copies that keep a reader from overload are exempt from that.

The ids are cut into up to 512 ranges, and a hot range into *slots* as narrow as one chunk. Each reader gets equally many slots of every
level of load, or with local segments a few runs of adjacent slots with equal load and bytes. The planner moves them if that lowers the busiest
reader's share by a sixth, judged by what lasts for two periods of 5 to 160 s. Local slots may reach 1.5 times the mean load first. The slots of a reader that leaves go to their standbys, and return with its `--id`.
No other slot moves for 80 s, so a rolling restart keeps the disks' contents.
While a reader of 0.5.0 is a member, it splits and moves no slot, and no segment is local.

A change has two steps. Readers first load their share of the *target* placement, guided by the rates, and then it starts
*serving*. It waits until the readers are warm: up to 5 s for each segment's rule, and 15 s from the last change of members or slots. Nothing is awaited
if most serving readers are dead or cold. The slots of local segments then move in steps, over 6 s. Adding or removing a reader moves about one to two times its share of the data.

A reader is *warm* when the pages that it takes over and has yet to load would get under 0.1% of its probes. For pages that it serves from its start,
7 probes a second suffice too.

### The path of a check

1. The receiving reader resolves every segment once.
2. It probes its cache. If that decides the answer, it replies on the event loop, without locking or allocating. The
   Java client chooses a reader for which this is almost always so.
3. It loads the operands that can still change the answer if it is their replica, and otherwise requests them, all in parallel.
   Each peer gets one request, with the expression, exact versions and the operands known so far, and never forwards it.
   The reader replies as soon as the answer is decided.

Readers hedge and retry by the client's rules. When all replicas of a partition are
unresponsive, the next reader in its ranking acts as one. A replica that answers `overloaded` is not bypassed, because
every caller would then read its data from the store. For the same reason, only replicas load pages within a second
of a store outage.
