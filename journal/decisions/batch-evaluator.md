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
- **Counting probes** wrote to a page's record, which all event loops read. A busy version is now sampled, down to one sample a second for its
  average page. A quiet one is counted exactly, because one sample of weight 8 beside an unprobed page looks like a campaign to the read-ahead.
  Counting and rating take about 5% of a reader's CPU time.
- **Validation** compares a location's generation with its region's, in a small array, instead of reading the record again. That is
  what lets `LocationCache` keep locations. Without the comparison, `PageArenaTest` failed 16 of 16 runs, and 8 of 16 for runs of one chunk.
- **Sparse probes** select within four words and compare a bucket's low bits all at once, without branches.
- **Inlining.** Readers run with `MaxInlineLevel=9` to bound the compiler's memory, and a `MemorySegment` access needs five levels. Deeper
  loops called `maxAlignMask` for every load, which showed only in a real reader's profile. The directives make the loops roots of their compilations.

## Results

`roost bench valkey --duration 2` on 32 idle cores: the servers' CPU time in ns per id. 2ca49b20 ran once with one round, and 0c8a8ec6 three times
with two rounds and new seeds. No answer was wrong. The readers had no AOT cache, so the figures include some compilation.

| | 2ca49b20 | 0c8a8ec6 | Of Valkey in the same run | Target |
| --- | ---: | --- | --- | --- |
| Shuffled: Valkey | 1,678 | 1,811, 1,839, 1,860 | | |
| One reader, native | 1,266 | 189, 199, 206 | **0.104, 0.108, 0.111** | 0.1 |
| HTTP | 1,893 | 189, 177, 202 | | 1.5x native |
| RESP | 1,693 | 190, 191, 194 | | 1.5x native |
| Three readers, native | 3,497 | 247, 222, 231 | 0.136, 0.121, 0.124 | 0.167 |
| HTTP, which forwards | 3,654 | 652, 602, 603 | | |
| In id order: one reader, native | 231 | **45, 44, 46** | 0.04 | 33 |
| HTTP | 443 | **89, 81, 88** | | 1.5x native |
| RESP | 354 | **95, 96, 94** | | 1.5x native |

On three readers, 4, 0 and 1 of about 35,000 shuffled native batches were forwarded; the cause is unknown. In id order the evaluator takes 12-15 of the 45 ns. A lone
`GETBIT` cost Valkey 34-38 µs in the same runs, so I attribute most of the rest to waking a thread for each batch. On four busy cores, where threads seldom sleep, the same case took 30-32.
RESP sends 17 bytes an id instead of 4: there, the kernel's time doubled and parsing took 13 ns. Sampling half as often came after these runs, and was not measured alone.

The evaluator alone, on a new seed, both versions at once at load 40, as 5th percentile / median:

| Operands and ids | Batch | 2ca49b20 | 0c8a8ec6 |
| --- | ---: | ---: | ---: |
| The three above, shuffled | 1 | 1,676 / 1,931 | 996 / 1,298 |
| | 10 | 1,682 / 1,827 | 352 / 483 |
| | 100 | 1,638 / 1,915 | 89 / 140 |
| | 1,000 | 1,509 / 1,856 | 79 / 123 |
| | 10,000 | 1,740 / 2,152 | 72 / 118 |
| The same in id order | 1 | 201 / 209 | 196 / 283 |
| | 1,000 | 142 / 158 | 12 / 15 |
| One of bitmaps | 1 | 365 / 397 | 313 / 489 |
| | 1,000 | 262 / 330 | 18 / 29 |
| One sparse, with 2% of the ids | 1 | 542 / 615 | 440 / 705 |
| | 1,000 | 441 / 536 | 63 / 105 |
| One clustered | 1,000 | 459 / 553 | 86 / 138 |
| One of runs, shuffled | 1,000 | 89 / 116 | 75 / 122 |
| One of runs, in id order | 1,000 | 90 / 101 | 2 / 3 |
| One of 2,000 members | 1,000 | 74 / 83 | 40 / 51 |
| A tenant's 8, shuffled members | 500 | 1,271 / 1,374 | 164 / 243 |
| A tenant's 8, any ids | 1 | 936 / 1,461 | 781 / 1,250 |
| A tenant's 32, shuffled members | 500 | 4,477 / 5,672 | 461 / 731 |
| A tenant's 32, in id order | 500 | 2,283 / 2,988 | 41 / 54 |

The new version ran six times as many rounds, so its medians saw other load; for single checks the two statistics disagree, and show no clear difference. Shuffled ids on runs gained nothing: those pages were in the
CPU's caches already, and the time goes to the search for the chunk. That is the worst remaining gap.

`tenants` with 20,000 segments on two readers, at 30,000 checks/s on four busy cores, cost 28.5 µs a check (one run, at 138fa5b3). Probes took about 12% of that, and
resolving versions again after each publish about 5%. The gain of probing the unmerged native checks of one read together was not measured.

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
  `ReaderJvmOptionsTest` now requires each directive to name one existing method.
- Routing kept a `HashMap` by a partition's last key. Those keys end in ones, so all fell into one bin: 7% of a forwarding reader's time.

## Forwarding

A check sent one request for each operand and peer. It now sends a peer one `CONTAINS_PART`. The peer cannot return one bit an id,
because the other operands lie elsewhere, so request and reply carry two bits for each id and operand. A list of operands without the
expression was the simpler option, but then a peer waits for the store although its cached operands, with the known ones, already decide the id. A single operand
still goes as a plain CONTAINS, which spares the peer the other operands' versions, and is what a reader of release 0cd6bf2 gets.

Parts have no common next replica, so a hedge routes their cells again without the slow peer, and only if every cell has another copy.
The resending of refused parts for 40 s is gone: a part now waits in the peer's queue according to its deadline.
