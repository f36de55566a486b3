# Campaigns that start on uncached audiences

## Problem

Campaigns that started together on fresh audiences raised the p99 of release 0cd6bf2 to 181 ms for 10 s. The target: under 1% of
their checks wait for the store after 3 s, and under 0.1% from the start if the sender announces them.

The roofline is small. Six audiences of 1-50 million ids take 184 MB. Three readers with 16 MiB in flight each read that in
0.3 s, after one read of the directory.

## Unannounced

`roost bench --scenario cold-campaigns` was built first, to find what to change in the detection of a surge. Nothing needed to:
eight misses already rate the whole version, and with [large reads](prefetch.md) the audiences arrive within the first second.
So the rules that keep a random batch or a scan from displacing pages are unchanged, and `TrafficPatternTest` still covers them.

## Runs

`roost bench --scale local --segments 4000 --readers 3 --memory-limit 1GiB --store-reads-per-reader 100 --warm-up 40 --publishes-per-hour 0 --counts-per-hour 0`,
with full caches of 330 or 400 MiB, on a shared machine. The store and the driver ran on the readers' cores. A check counts as waiting
if it took 20 ms, whatever the cause.

| Build, cores, campaigns' rate | Announced | % that waited, by second |
| --- | --- | --- |
| 71cad4ad, 5, 4,000/s | No | 13.25, then 0 |
| The same process, six more audiences | No | 12.63, 0, 0.63, then 0 |
| 3733979d, 5, 4,000/s | No | 10.05, then 0 |
| The same process | In 1.2 s | 0, 0.08, 0, 0, 0, 0.05, then 0 |
| ec617806, 3 shared with a test suite, 2,000/s, seed 311 | No | 25.9, 10.4, 7.75, 21.35, 0.25, then 0 |
| Seed 312 | No | 22.0, 4.65, 3.45, 2.25, 4.95, 0.3, 0.3, 0 |
| Seed 313 | No | 12.95, then 0 |
| Seeds 311, 312, 313 | In 2.2, 1.3, 1.2 s | 0.4, 1.7 and 9.3 in the first second, then at most 0.05 |

The runs on three cores miss both targets as measured. Their slow checks waited for the CPU: in seeds 311 and 312 the readers took 2.2-2.6 of the
three cores, and from the third second the whole fleet had at most 62 misses a second, against 7-34 before and after. I did not profile that load.
Those two runs also read about as many bytes again 3-7 s after each start. I did not establish whether that was the audiences' move to placement by range, or the
refill of what they had displaced. No run had 24 readers, or campaigns in batches.

## Announced

| Question | Kept | Rejected, by reasoning |
| --- | --- | --- |
| Who remembers it | Every member, after one message from the reader that was asked | The planner. It would need a saved format and two report intervals, and a fleet without a planner would ignore it. The asked reader alone: its restart would end the announcement. |
| Its rate | One hit a second for each 32 KiB | Cardinality over duration. That gives a large exclusion list millions of probes a second, and moves replicas for nothing. |
| What the planner hears | A tenth of that rate, in the ordinary reports. It defers switches and warms a reader that joins. | The full rate. The pages would come back as measured traffic, which the budget exempts, so repeated calls could take the whole cache. |
| The bound | Half of the cache for pages that are not already hotter. The rest takes only unused space. | Refusing a large expression. Half an audience is worth half. |
| Between readers | A peer message, which a reader of 0cd6bf2 answers with an error | A new frame type, on which such a reader closes the connection with its checks in flight |

The first version stopped at the budget even in an empty cache, and said that 90% fitted. Its own test found that.
