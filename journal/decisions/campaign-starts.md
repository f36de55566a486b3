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
| df4152ae, 5 of which 3 were shared with a test loop, 4,000/s, seed 411 | No | 39.7, 12.5, 34.4, 14.1, 0.7, 0.1, 0, 0 |
| Seed 412, in which the fleet had not finished warming, and 4 other checks failed | No | 99, 99, 46, 49, 42, 82, 45, 4.9 |
| Seed 413 | No | 29.6, then 0 |
| Seed 411 | 67% in 4.6 s | 8.4, 39.4, 19.0, 3.6, 3.7, then at most 0.03 |
| Seed 412 | In 2.8 s | 5.2, 3.4, 4.9, 7.7, 7.1, then at most 0.25 |
| Seed 413 | In 0.7 s | 0, 0.3, then 0 |

Of the runs on shared cores, two of six meet the first target and none the second. Most of their slow checks waited for the CPU. In seeds 311 and 312 the readers took 2.2-2.6 of the
three cores, while the whole fleet had at most 83 misses a second from the third second on. In seeds 411 and 412 the driver itself sent up to half of its checks late.
In seed 411 one reader's reply to the announcement did not arrive, probably because it was judged unresponsive, so the call counted its third as uncached.

- The second in which the audiences load costs the readers 2-4 times their usual CPU time. I did not profile that.
- Seeds 311 and 312 read about as many bytes again 3-7 s after each start. I did not establish whether that was the audiences' move to placement by range, or the
  refill of what they had displaced.
- The audiences displace the tail of a full cache: in seed 413 the fleet's misses rose from about 20 to 130 a second for some seconds after the announcement.
- No run had idle cores, 24 readers, or campaigns in batches.
