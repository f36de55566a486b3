# Where the misses above the bound came from

**Problem.** Generated workloads missed 4.5 times as often as an ideal cache at the median, and 50 times at worst. The earlier guess was that
30 s of warm-up are too short and the bound is unfair. That was wrong.

**Method.** The simulation knows every page's true rate, so a fleet's state gives exact expected misses, which split into steps: one ideal cache;
an ideal cache in each reader, under the real placement; the same in the bytes that replicas really use; and the pages really cached.
A second listing grouped the pages that the ideal cache holds and the fleet lacks by the reason that the policy gives.
Ratios below are (misses - 0.05 points) / bound in seconds 30 to 40, as median, p90 and worst. The runs are deterministic.

| State | Seeds | Placement alone | With the policy | Over 1.5 |
| --- | --- | --- | --- | --- |
| 2ca49b20 | 1-70 | 1.34, 7.3, 16 | 4.55, 26, 50 | 26 of 33 |
| The same after 160 s | 1-70 | 1.34, 7.4, 16 | 2.75, 18, 24 | 21 of 33 |
| Causes 1 and 2 fixed | 1-70 | 0.96, 3.2, 15 | 1.30, 3.3, 16 | 12 of 33 |
| And 3 (c5e3b266) | 1-130 | 0.97, 1.26, 3.1 | 1.17, 2.2, 6.1 | 19 of 66 |
| And 4 | 1-130 | 0.96, 1.26, 3.0 | 1.06, 1.9, 4.9 | 11 of 66 |
| 8ca50420 | 1-370 | 0.94, 1.19, 3.8 | 1.09, 1.7, 4.6 | 28 of 202 |

## Causes

1. **Readers did not know which ids are hot.** Each learned that from its own counts, with at most four per version and only above four times the
   usual level. The policy alone tripled the median. Now readers sample the ids that they probe, and the planner saves one distribution beside the rates,
   so a reader that joins has it too. The policy then added 13%. A sample takes one key per page and tick, so a campaign or a hot segment cannot dominate it.
   The estimate halves an interval only where the likelihood gains, so uniform traffic gives no noise, and keeps only what two periods share.
2. **Copies were free in the planner's eyes.** A sparse segment that is placed by range has its wide pages on many readers. That took up to 57% of the cache and
   counted as nothing. Narrowing all slots for a hot band did the same to cold pages. And a fixed tenth of the cache costs little under a Zipf tail, but multiplies the
   misses where one segment just fits. Now those pages count as copies, only hot ranges are split, and readers report the hit rate of their next victims,
   so copies may displace 0.03% of the probes. `rack` keeps its copies (3.2% of checks on one copy, was 3.1%; 0.40% misses in both).
   `local` now gets standby copies: 27% instead of 82% on one copy, for 0.432% instead of 0.416% misses.
3. **One zone had too many first replicas.** After single joins, the table never moved a first replica between zones, since that displaced a later one. With one replica,
   three of nine readers missed 10-12% and the others nothing. Now the two change ranks. I had blamed hashing by name, and nearly rebuilt that; printing each reader's misses showed the zones.
4. **Prefetch wanted two probes as evidence,** even beside the planner's rate. Nearly all valuable missing pages were ineligible for that reason. The planner now
   corrects a single probe by Good-Turing, and the cache trusts it.
5. **Read-ahead outlived a handover.** On a reader that has just gained slots, a new page beside an old one probably looks like a campaign's next page. Pinned pages stayed for a minute after
   the slots had gone back, and took 7% of the cache. Seed 16 missed 2.8% after its recovery, and now 0.17%. The false trigger remains.

**The bound is right.** A cache that sees only 35 s of probes, and rates each segment by its posterior mean under the true prior, misses up to about 15% more than the bound
in the 13 seeds that then looked limited by learning.

**Real readers agree.** These are the three worst seeds with up to three readers, in seconds 30 to 90, one run each on three busy cores. Expressions used `XOR`, so that every operand is probed.
The three worst of all have 10 to 12 readers, which only saturated those cores. Checks of recent ids on two real readers missed 0.87%, where 0.69% is possible; that was 1.28%.

| Seed | Simulated | Real | Bound |
| --- | ---: | ---: | ---: |
| 322 | 0.91% | 0.91% | 0.22% |
| 331 | 0.40% | 0.43% | 0.07% |
| 119 | 0.77% | 0.86% | 0.42% |

## Left open

The remaining violations have a cache that hot data just fills. The bound treats the fleet's bytes as one pool, but one more slot or 1 MiB partition is
2-6% of these 16-40 MiB caches, so some readers evict hot pages while others keep cold ones. All were within 1.3 times the bound of a 5% smaller cache. Moving slots by the reported victim rates might fix fleets of up to five.
It was not built: where the spare bytes are less than a slot it would move slots for ever.

## Balance

With 90% of the checks on 2% of the ids, the busiest of 200 readers had 1.6 to 5 times the mean even with split slots. The cause was segments by name: a hot range lies in one
partition, and optional copies of smaller segments had used the budget. So copies that the balance needs now come first, whatever they displace.

| A partition may have, of the mean reader's load | Busiest of 24, worst of 20 seeds | Of 200, worst of 9 | Seeds over 1.5 times the bound, of 66 |
| --- | --- | --- | --- |
| 0.2 | 1.58 | 2.28 | 13 |
| 0.1 | 1.38 | 1.57 | 14 |
| 0.7 over the square root of the fleet's size | 1.49 | 1.40 | 12 |

With 0.7, six of 500 general seeds still exceeded 1.5, so it is 0.35, and one does, at 1.51. That cost the hot band a little, where 16 MiB caches have no room for all those copies:
the worst of 20 seeds has 1.50 with 24 readers, and the worst of six 1.53 with 200. Three seeds with 1,000 readers had 1.36 to 1.40, before slots were allowed to be twice as hot.
Tables that 0cd6bf2 built by joins had 7, 27 and 48 times the mean under such a band, and 1.04 to 1.06 after one balancing (calculated from the table).

Balancing the table by load instead of by slots per level of load was rejected: a member with one hot slot fewer would get most of the cold ones, which lie at the cache's edge.

## Batches

The planner told one large batch from a surge by eight constants, and failed for two batches in consecutive seconds. The reader knows which probes came from batches.
It reports them from the third report that has any, and the planner believes every count. Slots are balanced by probes, with one in a batch counted as a twentieth.
That figure is an estimate from the evaluator's times, and was not tuned.

## 1,000 readers

`TIGHT_CACHE_MISSES` became required after 500 small fleets had passed it. It then failed CI's run of 1,000 readers, on which nobody had tried it: 3.20% misses where 0.45% is possible.
At c15f3384 that run had 3.24%, as the expected failure `STEADY_MISSES`. The invariant was then narrowed to fleets whose caches are all real.

A review found that too wide an exemption, and the size of the fleet irrelevant. After 30 s, 3.46% of that run's checks are their segment's first (calculated), and it misses 3.22%. The ideal cache knows a million rates in advance.
The planner rates unchecked segments only within its heap, for 200,000. So the invariant again covers every fleet, except where the catalog is larger than that and first checks alone exceed the bound.
Meeting the bound there would take a prefetch of the whole catalog into memory, which is what a disk tier does.

A second review found that the exemption left that run with no required bound at all. Such a run is now held to the larger of the ideal cache's misses and the share of first checks.
