# Count kernels

## Problem

`A AND B EXCLUDING C` over 2^32 ids should count at least twice as fast as RoaringBitmap at its best
operand order, and reach 80% of DRAM bandwidth on dense data.

All times are in ms on one thread of a shared 32-core AMD EPYC VM (AVX-512, Temurin 25), from
`bin/jmh CountBenchmark` unless noted. Other work ran throughout, so each figure has its load
average. The roofline, `readMemory`, sums the same 1.61 GB in three streams.

## One pass per operand, then three operands per loop

| Densities in percent | 47/47/47 | 47/10/1 | 1/1/0.1 | Load |
| --- | ---: | ---: | ---: | ---: |
| RoaringBitmap, A and B first | 213 | 1,716 | **576** | 5-13 |
| RoaringBitmap, A and C first | **192** | 256 | 674 | 5-13 |
| RoaringBitmap, B and C first | 221 | **252** | 600 | 5-13 |
| RoaringBitmap, difference of two counts | 216 | 281 | 674 | 5-13 |
| One pass per operand into an L1 accumulator (commit 9677089) | 204 | 147 | 111 | 5-13 |
| Three bitmaps per loop, no store for a count (commit d93aeba) | **109** | **116** | **110** | 10-26 |
| Roofline | 51-63 | 40-54 | 6 | 5-26 |
| `A OR B OR C`: RoaringBitmap | 185 | 222 | 964 | 5-13 |
| `A OR B OR C`: one pass per operand | 181 | 138 | 80 | 5-13 |
| `A OR B OR C`: three bitmaps per loop | 92 | 146 | 124 | 10-26 |

The first design assumed that the hardware prefetcher would saturate a core from one sequential
stream. It reached 31% of the roofline and only matched RoaringBitmap. Reading three containers in one
loop gained 1.9x by itself on dense data. It does not touch the sparse mix, so 80 against 124 there
shows the noise.

Three alternating runs of commit d93aeba, at load 117-220:

| Densities | RoaringBitmap | Roost | Ratio | Roofline |
| --- | --- | --- | --- | --- |
| 47/47/47 | 244, 225, 221 | 102, 159, 155 | 2.4, 1.4, 1.4 | 76, 77, 82 |
| 47/10/1 | 275, 279, 268 | 171, 140, 142 | 1.6, 2.0, 1.9 | |
| 1/1/0.1 | 610, 1,386, 576 | 517, 153, 97 | 1.2, 9.1, 5.9 | |

The sparse mix met the goal. The other two did not reliably show 2x, and the dense one reached
47-74% of the roofline in JMH.

## What did not close the dense gap

These ran in scratch harnesses that alternate with the roofline inside one process, at load 13-165.
Each was a few changed lines and was not committed.

| Guess | Experiment | Result |
| --- | --- | --- |
| Three XOR masks defeat auto-vectorization | The same number of chunks from cache | 21-37 against 19 for a plain read: vectorized. One mask from DRAM: 93-116 against 115-127. |
| Planning per chunk is slow | Kernel cut to one word | 7-18 in all |
| Page headers stall the stream | The kernel alone, with computed offsets and with offsets read from headers | 59-70 against 62-77; roofline 57-64 |
| The driver reads the next header too early | Advance cursors after the count | 115-126 against 120-127 |
| Too few loads are in flight | Touch every cache line first | 108-123 against 120-127 |
| | Six streams (both halves of each container) | 110-132 against 88-119: worse |
| TLB misses | Touch the next two 4 KiB pages of each stream | 85-127 against 111-122, with no better ratio to the roofline |
| The Vector API schedules loads better | Same process and data, lower quartile of 21 | 105, 105, 90 against 119, 118, 88 |
| An `int` accumulator costs a narrowing step | `long` accumulator, same method | 121, 111, 78 |

Identical code varies more between processes (75 to 127) than between any of these variants, and the
cause was not found. The Vector API gains about 10% here, but lost to the plain loop in three of four
runs of the kernel alone at load 7-13 (54-70 against 43-51; once 57 against 82). It also needs an
incubator module, which prints a warning in every process. The plain loop stays.

For 47/10/1, clearing C's bits in four interleaved quarters (208, 164, 122), from a heap copy (190,
143, 118), or only probing them (167, 125, 102) did not clearly beat the simple loop (172, 134, 107).

## Fewer instructions per cache line

A scratch harness alternated all variants in one process and took the median of 13, at load 80-145.
The kernels ran alone, on precomputed offsets. Each figure is one process.

| Dense kernel | From DRAM | From L1 |
| --- | --- | --- |
| Three XOR masks | 115, 98, 105 | 11-14 |
| No masks: one loop per combination of complements (chosen) | 99, 90, 101 | 9-10 |
| Vector API, no masks | 97, 85, 90 | 11-12 |
| Roofline | 82, 72, 75 | |

Copying to heap arrays first took 209. The Vector API's 2-11% again did not seem worth an incubator
module; in a fourth process it tied at 88.

| 47/10/1: count of A AND B, minus the values of C in both | From DRAM | From L1 |
| --- | --- | --- |
| Store A AND B, then probe it | 135, 104, 121 | 41-44 |
| The same, touching the next chunk during the probes | 138, 135, 119 | 55-58 |
| Probe A and B first, then count from L1 | 128, 106, 124 | 70-72 |
| The same on 8 KiB slices, which need no bounds checks (chosen) | 107, 95, 112 | 42-46 |

Ascending probes walk both bitmaps, so their instructions overlap the cache misses. For the whole
evaluator, the ratio to RoaringBitmap in the same process rose from 1.9-2.0 to 2.2-2.3 on the dense mix,
and from 1.6-1.7 to 1.8-2.3 on 47/10/1. One process with a reader's JVM options, at load 145, gave 1.8
for both. Huge pages brought no gain that showed above the noise. The JMH results are in
[docs/benchmarks.md](../../docs/benchmarks.md#set-algebra).

## Other kernels for two arrays

Sparse counts reach 6-8% of the memory roofline, because they spend about 2.5 cycles on each two-byte value. A scratch harness intersected
two arrays per chunk, at load 40. The best of 12 runs, in ms for 2^32 ids:

| Density | 0.1% | 1% | 5% |
| --- | ---: | ---: | ---: |
| Set one array's bits, and filter the other without branches (kept) | 10 | 64 | 312 |
| The same from two halves at once, with a branch for each match | 10 | 57 | 385 |
| A 64 KiB table of byte stamps, which needs no clearing and no read before a write | 7 | 57 | 347 |
| The same in two passes over 32 KiB, which fit into L1 | 13 | 65 | 390 |

None wins everywhere. The remaining gap needs vector comparisons of the two arrays, and so the incubating Vector API.

## Whole counts of cached sparse sets

The kernels were timed for AND, OR, XOR, EXCLUDING and `a AND (b OR ...)`, with 2 to 32 operands, on two cores of a busy VM. The best of seven rounds:

| Operands | 0.002% | 0.02% | 0.2% | 1% | 5% | Runs | 30% |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| ns per stored byte, OR of 8 | 6.1 | 1.8 | 0.45 | 0.37 | 0.37 | 3.7 | 0.09 |
| The worst shape | 6.6 | 3.7 | 0.93 | 0.73 | 0.64 | 4.5 | 0.10 |

DRAM allows 0.035. Scalar code needs about two cycles to set a value's bit, or 0.27 ns a byte, so arrays from 0.2% are near that second roofline. Sparser ones
pay about 50 ns for each container.

The wrong guess was that the kernels decide a count. In a reader they take under a quarter of its time: a cached sparse page is in Elias-Fano form, and the scan
decodes it and encodes the stored page again, for about 4 ns an id against the kernels' 0.8.

| Change, each by itself | Before | After | Kept |
| --- | ---: | ---: | --- |
| Clear the bits of many excluded arrays, in place of one pass over the source for each: 8 operands at 1%, ns a byte | 0.77 | 0.45 | Yes |
| Look a sparse source up in each bitmap of a union, in place of building it: 1%, ns an id | 4.2 | 9.6 | No: scattered DRAM reads lose to a stream |
| Decode the upper and the low bits in separate loops: ns an id at 1% and 7% | 3.9, 4.1 | 3.6, 4.7 | Only with the next |
| Also take the low bits of several ids from one word | 3.9, 4.1 | 3.3, 3.3 | Yes |
| Find a chunk's end in strides of 32 ids | 3.3, 3.3 | 4.1, 3.6 | No |

What stands in the way: half of the decoding rebuilds a page that the scan takes apart at once. Binding the decoded values to the evaluator directly would remove that half.

## Real sets

`bin/jmh RealDataBenchmark`, commit 9677089, load about 6. Each archive has 200 sets.

| Count | census1881: RoaringBitmap | Roost | wikileaks-noquotes: RoaringBitmap | Roost |
| --- | ---: | ---: | ---: | ---: |
| AND of 199 adjacent pairs | 0.010 | 0.121 | 0.173 | 0.667 |
| OR of 199 adjacent pairs | 0.015 | 0.391 | 0.187 | 0.512 |
| OR of all | 1.18 | 1.31 | 0.287 | 0.432 |

Roost lost because it expanded runs and arrays to words. A chunk with two operands now counts only
their intersection, by merging runs or seeing that their bounds are disjoint, and derives the other
operators from the stored cardinalities.

| Roost's time over RoaringBitmap's | Before | After |
| --- | ---: | ---: |
| census1881, AND | 12 | 12 |
| census1881, OR | 26 | 6.4 |
| wikileaks-noquotes, AND | 3.9 | 1.4 |
| wikileaks-noquotes, OR | 2.7 | 0.9 |

The census AND did not gain. The driver binds and plans every key of either operand, as a scan does,
where RoaringBitmap only merges two key lists. Skipping keys in the driver would speed up no query.

## Real sets, timed

`bin/jmh RealDataBenchmark -p archive=FILE.zip` counts over 200 small sets from
RoaringBitmap/real-roaring-datasets. One run, in µs:

| Count | census1881: RoaringBitmap | Roost | wikileaks-noquotes: RoaringBitmap | Roost |
| --- | ---: | ---: | ---: | ---: |
| AND of 199 adjacent pairs | 4 | 50 | 82 | 112 |
| OR of 199 adjacent pairs | 9 | 58 | 129 | 112 |
| OR of all | 503 | 484 | 93 | 115 |

Roost is 6-12x slower on the census pairs, at under 0.3 µs a pair.

## Size bounds of the object format

| Quantity | Largest value | Field width |
| --- | --- | ---: |
| Chunks in a page | (32,832 - 8) / (6 + 2) = 4,103 | 16 bits |
| Container offset | Below 32,832 | 16 bits |
| Ids in a page | 2,735 full chunks of 12 bytes each: below 2^28 | 32 bits |
| Pages | 16,384, since any four chunks fit in one | |
| Directory | 8 + 16 x 16,384 = 262,152 bytes | 32 bits |
| Index entries of all pages | 6 x 65,536 = 393,216 bytes | |
| Object | 16,384 x (32,800 + 16) + 32 = 537,657,376 bytes | 32 bits |

A set with one id in every chunk takes 524,704 bytes, 8 per id. Cardinality reaches 2^32, so the
descriptor holds it in 64 bits.

## Running the tests of the bitmap module

| Task | Command |
| --- | --- |
| Replay a random test | `bin/mvn -pl roost-bitmap test -Dtest=NAME -Droost.seed=SEED` |
| Fuzz for a minute | `JAZZER_FUZZ=1 bin/mvn -pl roost-bitmap test -Dtest='BitmapFuzzTest#METHOD'` |
| Benchmark | `bin/jmh CountBenchmark ObjectBenchmark BuilderBenchmark` |
