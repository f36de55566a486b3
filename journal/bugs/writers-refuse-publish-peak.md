# Writers refused the publish peak of `peak`

**Found** in [two runs on 48 machines](../decisions/peak-recovery.md#the-writers). Three writers published 190 of 250 versions a second, and six 212, with idle cores. 203 and 42 loads failed, most of the logged ones after two minutes of 429.

**Reproduction.** The writers and the benchmark's `HttpSegmentWriter` ran in one JVM on four cores, with an in-memory store at 20-80 ms and 90 MB/s. They got 225 replacements a second
(the other 10% of the peak are small updates), of segments drawn from `peak`'s dataset at `--shrink 8`. Thread dumps every 10 s showed where the loads waited.

**Cause.** `MemoryBudget`. A load was charged 8 bytes an id, rounded up to its size class, until its acknowledgement. The class for over 3.5 million ids had two slots,
and a load holds one for about 1.3 s, mostly in round trips. 3.3% of these segments are that large: 7 loads a second, for about 1.5 a writer.
The loads that waited for a slot then filled `--max-loads`, so small ones got 429 too. Their real size is a few MB, because they are dense.

**Fix.**

- A class's share is counted in MiB. A load holds the class's bound only while it reads, and then returns what its estimate does not need.
  If it grows again, it takes free memory of its class or waits for the next class, so the argument against deadlock is unchanged.
- An undated Roaring replacement or freeze reports whole chunks, and a chunk is charged at most four bitmaps. At first updates were charged so too.
  An independent model reviewer then exhausted the heap with 100 dense dated additions, which expand to lists of events (`SegmentLoaderTest.aDenseUpdateIsChargedByItsRows`).

| Writers | Build | Loads/s from second 30 | p99, s | Waiting for memory |
| ---: | --- | --- | --- | --- |
| 3 | Before | 110-177 until second 70 | 6.6-36, rising | 197-258 |
| 3 | After | 219-236 | 1.8-2.3 | 0 |
| 6 | Before | 232, falling to 135 at second 70 | 5.3-23, rising | 100-488 |
| 6 | After | 207-258 | 3.9-4.8 | 0 |

Each row is one run. The two changes were not measured apart. After second 70 of the runs before, the waiting bodies exhausted the shared heap. With six writers, most loads now wait for the catalog's head.

**Wrong guesses.** 3 writers × 128 loads / 2 s is 192 a second, which fits the first run but not the second: the 2 s were a symptom. Contention for the head was the next guess.
Real processes with segments of 50 ids, at a quarter of the rate and four times the latency, kept up once they were compiled.

**Rejected.** A higher `--max-loads` only lengthens the queue. One pool for all classes can deadlock, and lets large loads block small ones.

**Not explained.** The three loads with "no bytes arrived for 60000 ms" did not recur, and a reading of `RequestBody` found no lost demand. The run on 48 machines was not repeated.
Without `--shrink`, the loads have eight times the bytes, which was not tried. Text is still charged 8 bytes a row.

**Tests.** `SegmentLoaderTest.denseReplacementsOverlapTheirCommits` and `aLoadThatHasReadItsInputHoldsOnlyItsEstimate`.
