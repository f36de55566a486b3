# roost top, and the misses at other cache sizes

## Problem

An operator could see the miss ratio, but neither the segments behind it nor whether memory would help. The answer must cost a hit nothing, and take
constant memory with a million segments. The target for the estimate at twice the memory is 30% of a real run's misses.

## Counting by segment

A counter in each cached version's record is lost when the index drops the record, which happens to the segments that miss most. So a reader keeps
three uniform samples of at most 2,048 entries for each period of 30 s: probes, misses, and misses that no disk answered. Probes are added on the cache thread, where
the policy counts them anyway. A request visits the index on a background thread without locking, and adds up each member's first 256 rows.

## The estimate

These were rejected without being built:

| Option | Why not |
| --- | --- |
| A sampled simulation of LRU or LFU at three sizes | A page at the cache's edge gets a hit in minutes. The real policy pools counts by segment and prefetches, and misses far less than either. |
| Ranking segments by their observed misses per byte | It fits the sample: a million segments that were each seen once look cheap to cache. |

Instead, each miss is recorded with the rank that the policy gave its page **before** the miss. A second cache of the same size is filled with the uncached
pages of the highest ranks, and saves the recorded misses of those ranks. Misses far above the lowest cached rank, or beside free memory, have another cause
and stay. For half the memory, the expected hits of the lower half of the cache are added.

Misses per second, one run each. Nothing was tuned to these runs. The simulated ones are
`bin/roost bench-cache --scale local --rate 10000 --warm-up 400 --duration 59 --cache SIZE`.

| Run | Cache of a reader, MiB | Misses | Estimated from half this size | Estimated from twice this size |
| --- | ---: | ---: | ---: | ---: |
| Simulated | 52 | 1,173 | | 1,027 |
| | 105 | 185 | 196 | 246 |
| | 210 | 40.7 | 47.0 | 39.2 |
| | 420 | 10.8 | 11.0 | |
| Simulated, `--variant drifting --seed 9` | 105 | 216 | | 253 |
| | 210 | 49.7 | 54.7 | |
| Simulated, tenants | 50 | 57.8 | | 51.3 |
| | 100 | 51.0 | **33.0** | |
| Real | 15.9 | 167 | | 162 |
| | 31.7 | 52 | 52.4 | 47.4 |
| | 63.5 | 0 | 0 | |

The tenants' runs are `--scale peak-local --segments 20000 --tenants 40 --seed 9 --rate 3000 --publishes-per-hour 7200 --warm-up 300`. That estimate is 35% too low.
Memory hardly limits this workload, and the model presumably credits pages that prefetch would not load even into free memory; that was not confirmed.

The real runs had two reader processes, 603 segments of 186 MB and 1,000 checks/s: 9% on three large segments, and the rest by Zipf's law. The figures are from the
fourth minute, and the misses from `/metrics`. In the smallest cache the three large segments led the list, with 70 of the misses. After two minutes the estimate was still 80,
because the policy's rates were young.

A first real run seemed 48% off, at 52 against 35. It had doubled `--cache-limit` from 20 to 40 MiB, which gives 2.25 times the capacity, since one region of 4 MiB is spare.

Not modelled: a cache that is limited by its index and not by its pages.

## The miss ratio alert

`RoostMissRatioHigh` divided misses by probes, and scaled that by the store's share of reads. With eight operands a check, it fired only when up to 8% of checks
waited, although p99 is store latency from 1%. The scale factor also omitted reads from peers, and disk reads for batches. `roost_cache_remote_misses_total` now counts
exactly the misses that no disk answered, and the rule also compares those of single checks with the check requests. `deploy/test/alerts.yml` has a case that the old rule misses.
