# One evaluator for batches

## Problem

`roost bench valkey` showed that a cached, shuffled 1,000-id batch of `audience AND eu-residents EXCLUDING opted-out` cost
a reader 1.20 times Valkey's CPU time, and three readers 2.25 times. The goal was a tenth. Three loops evaluated one id
after another, so each of an id's ten or so cache misses waited for the one before, and every operand was probed for every id.

Unless stated, figures are ns of one thread per id, from a scratch harness that calls the evaluator on 2.6 billion possible ids with a reader's JVM options
and verifies the number of members. The 32-core AMD EPYC VM was shared, at load averages of 20-200, so only figures from
simultaneous runs are comparable. They are the 5th percentile and the median of slices of 25,000 or 50,000 ids.

## Roofline

A C loop over 420 MB on that VM:

| Random one-byte loads | ns per cache line |
| --- | ---: |
| Each depending on the one before | 195-213 (245-257 without huge pages) |
| Independent, 5 instructions in the loop | 9.3 |
| The same with 10, or 20, further instructions | 20, 31 |
| Two adjacent lines per iteration | 9.4 |
| `prefetch` instructions, which Java cannot emit | 3.9 |

So the CPU overlaps only the loads within about 200 instructions, and adjacency buys nothing. That decided the design:
**every load that may miss runs in a loop that does nothing else** (`LinePrefetcher`), and the work follows in a second loop.

The best order probes the bitmap for all ids and each sparse operand for 38%. A sparse probe reads 4.8 lines (header, sample, 1.7 of upper bits, 1.1 of
low bits), of which the first two are usually in L2 or L3. That makes 3.1-4.6 lines, or **29-43 ns**, plus about 25 ns of instructions and 10-20 ns of system calls.

## What each change gained

| Change | Shuffled | Evidence |
| --- | --- | --- |
| Operand by operand on undecided ids, in staged loops (e349b714) | About 2,000 to 120 / 188 | Separate runs |
| Minimal prefetch loops, and the page's form inside its location, so that a probe reads one field of the record (5dff9bd1) | 120 / 188 to 95 / 111 | Consecutive runs. Reading the records had been 24% of the profile. |
| A dense array of locations by entry (0c33d314) | Finding the page: 23% to 15% of the profile | Replaced by the next |
| `LocationCache`, from chunk key straight to location (138fa5b3) | 78 / 92 to 70 / 89 | Simultaneous |
| Compiler directives for the probes' loops | 125 / 145 to 91 / 131; in id order 14.6 / 17.0 to 10.3 / 15.6 | Simultaneous |
| One decoding per chunk for ids in order (e349b714) | One sparse operand: 6-7 in order against 59-100 shuffled | The locality is part of that gain |

- **Order of operands.** Sizes cannot give it: the audience is the sparsest operand, yet decides nothing, because senders check its
  members. `PlanNode` orders a conjunction by the ids that each child has recently decided per unit of cost. That needs 1.76
  probes an id instead of 2.38 in the order of the text, and 3 before. In a union, the campaign's audience moves to the front.
- **Counting probes** wrote to a page's record, which all event loops read. A busy version is now sampled, down to two samples a second for its
  average page. A quiet one is counted exactly, because one sample of weight 8 beside an unprobed page looks like a campaign to the read-ahead.
  Counting and rating take about 5% of a reader's CPU time.
- **Validation** compares a location's generation with its region's, in a small array, instead of reading the record again. That is
  what lets `LocationCache` keep locations. Without the comparison, `PageArenaTest` failed 16 of 16 runs, and 8 of 16 for runs of one chunk.
- **Sparse probes** select within four words and compare a bucket's low bits all at once, without branches.
- **Inlining.** Readers run with `MaxInlineLevel=9` to bound the compiler's memory, and a `MemorySegment` access needs five levels. Deeper
  loops called `maxAlignMask` for every load, which showed only in a real reader's profile. The directives make the loops roots of their compilations.

## Not kept

| Idea | Result |
| --- | --- |
| A sample every 128 buckets instead of 256 | 70 to 69 for three operands, 59 to 53 for one sparse one, 158 to 127 for eight. It makes sparse pages about 1% larger, and misses cost more than probes. |
| Sparse pages in fixed cache lines | Not built. It would save two lines a probe, but needs about 18% of slack at this density, and fails on clustered ids. |
| Decoding a small segment into a filter for a shuffled batch | Not built. By estimate it gains 2-3x on operands of up to 8 members per id. Batches were under a tenth of a reader's time on `tenants`. |

## Wrong guesses

- I expected 80 ns from staging alone, and got 188. A loop of 25 instructions looked short enough; the roofline's third row shows why it is not.
- 5dff9bd1 stored a bitmap's offset in words, assuming 8-byte alignment. Containers are 2-byte aligned, so pages of one to three bitmaps gave wrong answers.
  The benchmark verifies every answer and passed, because its pages have four. `BatchProberTest`, which compares mixed sets with RoaringBitmap, failed at
  its tenth seed, and 826d6f94 fixed it before either commit was on main.
- A compiler directive with a wildcard inside a class name stops the JVM. No unit test starts a reader through `bin/roost`, so that was on main for a minute.
- Routing kept a `HashMap` by a partition's last key. Those keys end in ones, so all fell into one bin: 7% of a forwarding reader's time.

## Forwarding

A check sent one request for each operand and peer. It now sends a peer one `CONTAINS_PART`. The peer cannot return one bit an id,
because the other operands lie elsewhere, so request and reply carry two bits for each id and operand. A list of operands without the
expression was the simpler option, but then a peer waits for the store although its cached operands, with the known ones, already decide the id. A single operand
still goes as a plain CONTAINS, which spares the peer the other operands' versions, and is what a reader of release 0cd6bf2 gets.

Parts have no common next replica, so a hedge routes their cells again without the slow peer, and only if every cell has another copy.
The resending of refused parts for 40 s is gone: a part now waits in the peer's queue according to its deadline.

