# Building a set from shuffled ids

## Problem

A load must take shuffled, repeated ids at 50 million a second on 8 cores, parsing included, so the
builder alone needs at least 100 million. Sorting 2 billion ids would take 8 GB; a list or bitmap per
chunk is bounded by 512 MiB.

## Options

`bin/jmh BuilderBenchmark -p batchSize=8192 -wi 1 -i 2`: 268 million random ids, 8 threads, a 1 GiB
heap. Three alternating runs on a shared 32-core AMD EPYC VM at load 10-26, in million ids/s.

| Design | Ids below 2^32 | Ids below 2^26 |
| --- | --- | --- |
| Group a batch by lock stripe, then apply each id (commit 9677089) | 63, 68, 62 | 176, 180, 187 |
| Also buffer 32,768 ids per stripe and sort them by chunk (commit 6d974fd) | 181, 166, 175 | 266, 401, 399 |

The first design assumed that out-of-order execution would overlap the cache misses within a batch.
Two explanations for its speed were wrong:

- Lock traffic. Batches of 65,536 took 4.4 s against 5.1 s, within the noise.
- Garbage collection. It took 0.23 s of 6.8 s.

The narrow range ran nearly three times as fast on the same locks, which left cache and TLB misses
over 512 MiB. The buffers cost 32 MiB and make each visit to a chunk apply about 128 ids. The wide
case still completes with `-Xmx600m`.
