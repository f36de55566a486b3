# The Java client splits a batch by replica

**Problem.** A batch went to the reader of its first id, which forwarded the rest. Three readers spent 3,920 ns on a shuffled id, and one reader 2,089.

**Roofline.** A table look-up and two scatters for each id: about 3 ns. Selecting a replica for each id costs 120 ns.

**Design** (38201abe, 8cd29548). Ids with the same candidate readers form a group. A table per expression maps chunk keys to groups, and is filled on demand.
A batch runs the ordinary replica selection once per group, so zones, suspicion and standbys need no second implementation. The group of a
single replica includes its standby, so the ids of a dead reader scatter to their own standbys.

| Options for "all parts read the same versions" | Verdict |
| --- | --- |
| Resolve first, then send exact versions | A round trip more for every batch |
| Send the last-seen versions as exact ones | Never discovers a new version |
| Repeat the older parts with higher minimums | Need not end while versions land |
| **Repeat the older parts with exact versions and tags** | One more round. If a version has gone, or a number has two tags, the whole batch goes to one reader, which gives the right answer or error. |

**Measurements.** All processes shared four cores of a busy machine. `roost bench valkey --seed 7311 --duration 2`, medians of three rounds:

| Reader CPU time, ns an id | One reader | Three readers |
| --- | ---: | ---: |
| Shuffled, native (split) | 183 | 224 (189-253), 0.15x Valkey's |
| Shuffled, HTTP (not split, same evaluator) | 185 | 679 (635-1,231) |
| In id order, native | 31 | 38 |
| In id order, HTTP | 60 | 145 |

So the split alone gains about 3x; the rest is the evaluator's. Splitting by itself, in a loop on one core, takes 6.8-7.9 ns a shuffled id and 2.0-2.8 in id order.
The client's whole cost was 84-101 ns an id with six blocking callers, half of it in the kernel for thread wake-ups. One of three readers forwarded 157 checks while the
fleet answered over 300,000 batches. I attribute those to hedges and to each client's first batch, which knows no layout.

**Tests.** `SplitBatchTest`, `BatchSplitterTest` and `SplitBatchFleetTest`. The fault test sends batches across 2^31, where every partitioned segment has a boundary (19017964).
With the comparison of versions removed, 40 s of that load under publishes met 30 mismatches, and the checker reported 17 wrong answers. With it, and with twelve reader faults, none.

**Left.** A hedge or retry of a part follows its first id, so its other ids may be forwarded. A part of a batch with `@latest` makes its own reader read the pointer.
