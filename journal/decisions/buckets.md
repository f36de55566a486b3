# BUCKET

## Problem

Hold-outs and A/B tests need a split of ids that survives new versions and that a warehouse can reproduce. The targets:
plain SQL gives the same buckets, different salts are independent, and a count handles 200 million ids a core-second.

## The hash

SQL has signed 64-bit integers that fail on overflow, which rules out xxHash and Murmur3 without splitting each product. A
cryptographic hash for each id is reproducible everywhere, but costs tens of ns. So the salt alone goes through SHA-256, which gives one
32-bit key for each round of `x = (x ^ x >> 16 ^ key) * 0x21f0aaad`. A 32-bit value times a 30-bit multiplier fits in 63 bits.
With a single key, two salts would be one function of `id ^ difference`.

The table has the largest |z| of chi-squared tests over 16 salts, in NumPy, for 2^20 ids with steps of 1, 1,000 and 4,096. Chance gives about 3.

| Rounds | Uniformity over 10,000 buckets | Pairs of salts, 100 x 100 | Adjacent ids, 100 x 100 |
| ---: | ---: | ---: | ---: |
| 1 | 70 | 40,089 | 130,202 |
| 2 | 115 | 3.7 | 3.8 |
| 3 | 4.6 | 3.7 | 2.7 |
| 4 (chosen) | 2.5 | 3.9 | 2.5 |

## Evaluation

- **Checks.** A BUCKET is one more column of cells, computed once. Computing it from the ids whenever the plan is evaluated would have left
  the peers' format alone, but a waiting batch evaluates its plan after every reply.
- **Scans.** As a filter it hashes the remaining ids. Elsewhere, as in `a AND (BUCKET XOR b)`, it hashes the union of the operands: the parser has
  proven that no other id can be in the result. Rewriting each BUCKET to `bound AND BUCKET` is simpler, but can multiply the tree by 128.
- Counts of small sets have no path of their own for BUCKET, and use the scan.

## Speed

The kernel alone, in ns for each id of the segment, on two cores of a busy AMD EPYC VM with AVX-512. A hash is about 22 instructions, so the
scalar roofline is about 1.5 ns, and the vector one about 0.15 ns for each of a chunk's 65,536 ids.

| Density | 0.02% | 0.2% | 1% | 5% | 30% |
| --- | ---: | ---: | ---: | ---: | ---: |
| `a AND BUCKET`: `boolean contains(id)` for each id | 15 | 10 | 9.8 | 9.6 | 9.2 |
| A 0 or 1 without branches, in loops that the JIT vectorizes | 9.1 | 2.1 | 1.5 | 1.1 | 1.0 |
| `a AND (BUCKET OR BUCKET)`: building the union | 171 | 37 | 26 | 13 | 1.9 |
| Filtering `a`'s values by each child | 23 | 7.4 | 5.7 | 5.6 | 1.9 |

The wrong guess was that the JIT would turn `condition ? 1 : 0` into a conditional move; the first row's flat cost fits a mispredicted branch for every
second id. From 2,048 ids a chunk is hashed whole, one bit of every 32-bit word in each pass, which needs no packing of lanes into bits.

In a reader, a sparse page must first be [decoded](count-kernels.md#whole-counts-of-cached-sparse-sets), which costs more than the hash.
So the target is met for bitmaps and missed for sparse sets; see [the figures](../../docs/benchmarks.md#buckets-and-memberships).
