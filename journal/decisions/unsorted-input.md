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

## Lists or bitmaps

200 million shuffled ids give about 3,050 per chunk. With bitmaps from 1,024 ids on, setting bits took
2.1 CPU seconds, and the encoder then extracted them again on one thread. Whole text loads, three
alternating runs per pair:

| Design | Load average | Seconds | User seconds | Peak RSS, MiB |
| --- | --- | --- | --- | --- |
| Lists that double up to 1,024 ids | 73-81 | 6.04, 5.61, 5.93 | 15.1-15.7 | 1,163-1,181 |
| Lists that quadruple up to 4,096 ids (commit a87ddf6, chosen) | 74-88 | 5.10, 4.75, 4.35 | 11.7-12.4 | 1,094-1,100 |
| The same | 54-69 | 3.11, 2.62, 2.84 | 5.4-6.1 | 1,221-1,246 |
| Lists in blocks of 512 ids (commit 82def55) | 54-67 | 3.04, 2.63, 2.65 | 6.0-6.8 | 979-994 |

Blocks were expected to win by leaving less garbage and so causing fewer page faults. They saved about
0.7 s of system time, cost as much user time, and made Parquet slower (3.10-3.60 s against 3.03-3.12 s).
