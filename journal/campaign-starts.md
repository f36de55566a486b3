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

RESULTS

## Announced

| Question | Kept | Rejected, by reasoning |
| --- | --- | --- |
| Who remembers it | Every member, after one message from the reader that was asked | The planner. It would need a saved format and two report intervals, and a fleet without a planner would ignore it. The asked reader alone: its restart would end the announcement. |
| Its rate | One hit a second for each 32 KiB | Cardinality over duration. That gives a large exclusion list millions of probes a second, and moves replicas for nothing. |
| What the planner hears | A tenth of that rate, in the ordinary reports. It defers switches and warms a reader that joins. | The full rate. The pages would come back as measured traffic, which the budget exempts, so repeated calls could take the whole cache. |
| The bound | Half of the cache for pages that are not already hotter. The rest takes only unused space. | Refusing a large expression. Half an audience is worth half. |
| Between readers | A peer message, which a reader of 0cd6bf2 answers with an error | A new frame type, on which such a reader closes the connection with its checks in flight |

The first version stopped at the budget even in an empty cache, and said that 90% fitted. Its own test found that.
