# Executing a billion-id scan in a small reader

## Problem

Three segments of 2 billion ids are 984 MB. A 512 MiB reader can lend scans 24 MiB of buffers. The
targets on 8 such readers are 0.5 s and 1,000 GETs cold, and 100 ms cached.

All times below come from a 32-core machine with a load average of 55-130 from other jobs. The
before and after figures are single runs, not alternated.

## Roofline

- **Cached.** Each reader copies and evaluates 123 MB. Two passes at 18 GB/s a core take 14 ms.
- **Cold, with unlimited buffers.** The slowest directory read (80 ms), then the slowest data read
  (80 ms, plus 13 ms for 1.1 MiB at 90 MB/s): 0.17 s.
- **Cold, with 24 MiB.** At first a read held its buffer while it waited for its first byte. Buffers are
  released in key order. 123 MB is five windows of about 90 ms each, after the directories: 0.53 s.

## First results

`bin/roost bench-scan`, seeds 1 and 2:

| Operation | Time | GETs | Read |
| --- | --- | --- | --- |
| First three cold counts of fresh JVMs | 1.3-2.3 s | 864-877 | 988-991 MB |
| Cached count | 36-93 ms | 0 | 0 |
| 1,000 clustered ids AND 2 billion | 251, 284 ms | 19, 20 | 0.10, 0.13 MB; the 0.16 MB directory was cached |
| Cold union of 256 segments | 2.2, 1.6 s | 4,361, 2,897 | 401, 164 MB |
| Roaring export of 1.5 billion ids | 6.1, 4.5 s | 2,082, 1,906 | 1.1-1.2 GB |
| Text export of the same | 26.5, 25.1 s | 627, 616 | 0.6 GB |

The cold target was missed. With `--cache-limit 8MiB`, so that repeated counts stay 95% cold while the
JIT warms up, counts 7 to 14 took 0.70-0.85 s with the 24 MiB window and 0.52-0.64 s with the window
of a 4 GiB reader. Per count, one reader spent 382 ms of CPU on virtual threads (the S3 client and
checksums), 175 ms compiling and 22 ms on scan threads; the test store spent 708 ms. Evaluation is
not the limit.

## Closing the cold gap

The first three cold counts of fresh JVMs, in ms, with the load average after each run. The versions
alternated. The last column's seeds 2 and 3 also include other changes, among them the collector.

| Seed | SDK GETs | [Direct GETs](ranged-reads.md), d7d6261 | GETs sent before their buffers, b3f7f84 |
| --- | --- | --- | --- |
| 1 | 2,314, 1,808, 1,497 (50) | 1,594, 904, 697 (44) | 1,011, 501, 458 (31) |
| 2 | 1,893, 1,366, 1,302 (83) | 1,357, 1,195, 1,121 (63) | 4,248, 1,813, 1,809 (130) |
| 3 | 3,571, 2,935, 2,051 (113) | 1,410, 1,069, 904 (87) | 739, 579, 513 (76) |

What remains is CPU, which is why the load matters so much. At load 116 a reader's third count took
210 ms in the compilers, 202 ms on virtual threads and 78 ms on scan threads; its first took 618, 328
and 221 ms. In a profile, only the socket reads (60 ms) stood out.

Three attempts on the first count followed, with 8 readers and the store on 16 cores, at load 7-23. Times are in ms.

| Attempt | First count | Third count | Outcome |
| --- | --- | --- | --- |
| Unchanged, alternating with the next row | 723, 792, 892, 837 | 396, 433, 461, 581 | |
| 120 counts over a synthetic segment at start-up (commit f3bc823) | 688, 783, 768, 672 | 422, 455, 449, 487 | Removed |
| Four carrier threads instead of two | 811 | 455 | No gain |
| C1 only, to spare C2's 3 s of CPU | 927 | 687 | Worse: the kernels are not vectorized |

The warm-up cut the scan threads' user time from 1.1-1.4 s to 0.4 s over all readers, but the count by only 80 ms,
because compiling the socket and peer code remains. It took 1.3 s at every start, when the one C2 thread is needed for
checks.

Two smaller changes have no clear gain of their own. Sampling 24 partitions instead of all left the
choice of readers at 2-58 ms, against 29-53 ms. After a scan's slow body ceased to be hedged, a first
count at load 130 still took 1,086 GETs.

## 256 large operands

Their directories are 41 MB, and scans have 8 MB of heap, so more than 37 were refused. A scan now
keeps the directory slices for as many keys as fit, and reads the directories again for the next pass.
Directories with separately verified blocks would avoid the repeated reads, but need a new format.

A scratch run published one 2-billion-id object under 256 names. On one 512 MiB reader, at load
100-130, the union's first 10 ids took 2.9 s. Its count over 2,101 chunks was correct and took 85 s,
135,658 GETs and 4.5 GB, with a peak resident size of 261 MiB. Every read is one page, because all
operands share the window. Folding operands into an accumulator in groups would allow long reads; it
is not built.

## Changes and their own gains

| Change | Before | After |
| --- | --- | --- |
| Fail a count over after 800 ms of silence instead of a check's 50 ms, and share identical parts (one commit) | Cold counts read 1.7-4.3 GB; repeated ones up to 7.9 GB and were never served from the cache alone | 0.99 GB; 0 from the third count |
| Include stored page cardinalities when estimating what a small operand's exact keys save | `large EXCLUDING small` read all 16.8 MB of the test's object | Under 1% |
| Read a members page in one pass if the operands total at most 1 MiB | One round trip per eightfold growth of the range | One GET per operand |
| Build `publish --from-query` from whole chunks instead of single ids | 28.2 s for 4.3 billion ids, one run | 3.5-4.1 s, three runs |
| Encode text one bitmap word at a time, into a byte array | 22.8 s for 1.3 billion ids, one run. On an idle machine, alternating, for 1.5 billion: 26.1, 31.5, 33.1 s at b9f000c | 14.7 s, of which the event loop spends 7.7 s in the kernel. 17.0, 17.1, 24.4 s at fb9c972 |
| Size the Java iterator's ranges for 512 KiB pages, with 24 in flight | 42 million ids/s | 219-343 million ids/s |

## Wrong guesses

- Failing over on silence looked free, because retries cannot change an answer. A reader that is
  descheduled for 50 ms lost its part's progress, and the replacement did not own the pages.
- The slow iterator was first put down to machine load. Its thread used only 4.7 s of CPU in 37 s.
  Readers capped pages at 512 KiB while the iterator aimed at 768 KiB, so every range needed a second
  request that nothing had started ahead of time.

## Rejected on paper

- **Key windows shared by all operands.** One page of a sparse operand spans many windows and would
  be fetched for each. Every operand has its own sequence of reads instead.
- **A lower OS priority for scan threads.** A starved thread delays safepoints and so the event
  loops. Scan threads yield every 0.2 ms instead. The effect on check latency is not measured.

## Rooflines of the scans at fb9c972

The cold roofline is 0.17 s: the slowest directory read (80 ms), then the slowest data read (80 ms,
and 13 ms for 1.1 MiB at 90 MB/s). The cached roofline is 14 ms: each reader copies and evaluates
123 MB at 18 GB/s. The rest is CPU time, much of it compilation in these fresh JVMs. With 16 shared cores for all
processes, cold counts took 0.61-0.94 s, and 1.2-1.9 s as the first request.

## Exact rules in 0.6.0

### Cursors and streams

- A cursor holds the versions, a digest of their objects and the remaining range. It works on any reader, for the same
  expression text. `next_cursor` is null exactly when no id remains.
- The Java iterator keeps up to 24 pages of 512 KiB in flight on different readers and retries a
  failed page elsewhere. If that fails too, it throws.
- An export runs at the client's speed, and reads ahead in proportion to what it has sent.
  After a stall of 0.5 s it releases its thread and buffers
  until the client reads again. If it fails after its first byte, the connection closes without
  the final HTTP chunk. A text export can resume with `from` and the pinned versions.
- A Roaring export evaluates the expression twice, because the header lists every container's size.
  Only full chunks are run containers.

### Planning

The planner classifies every chunk of every node as empty, full or undecided, from the page
directories. It reads an operand only where that can change the result.

| Case | Pages read |
| --- | --- |
| Count of one segment | None: the catalog has it |
| Count of one segment in a range | The pages at the two ends |
| `small AND large` | `small`, then the pages of `large` that share a chunk with it |
| Count of `large EXCLUDING small` or `large OR small` | The same. Other pages count by their stored cardinality. |
| Pages that hold only full chunks | None |

An operand is small if it has at most 2 MiB and 1/16 of the bytes to read. Cached pages are copied
from the cache if it holds over a tenth of them. The others are merged into ranged reads of up to 1.1 MiB, which start in key order,
as far ahead as memory allows. Counts send up to 64 further GETs whose responses wait for a buffer.
Those wait in kernel socket buffers.
A scan adds pages only to free cache space, so it evicts nothing.
It keeps the pages that its reader owns, and any object of up to 128 KiB.

The scan skips the keys at which a sparse page has no chunk.

### Small segments

A count whose operands are sparse, take at most 256 KiB each and hold at most 131,072 ids together merges them as sorted
arrays on one reader. The reader keeps recent operands decoded, in 1/56 of its heap. If they are all there and hold at
most 8,192 ids, the event loop answers at once, as it does a cached check.

### Distribution

The reader that receives a count, a split or a Roaring export's first pass picks the assignment that costs the store less:

| Assignment | Readers | Chosen when |
| --- | --- | --- |
| Each partition of the largest hot operand to one of its replicas | Those in the coordinator's zone, as far as it has replicas | The cached bytes outweigh the narrower reads of the other operands, and at least a quarter as many readers take part |
| One contiguous range per reader | One per 8 MiB of operands, up to 32. Below about 17 MiB, only the coordinator. | Otherwise. A repeated count gets the same readers, which keep the pages that fit in free cache space. |

Segments that are placed by range share their replicas, so their intersection sends only ranges and counts between readers.

A refused or failed part is divided among the other readers, and after a second failure the coordinator counts it. A part that
takes twice the median part's time plus 200 ms is hedged in the same way, for at most a quarter of the parts at a
time. Both draw on the reader's retry budget. Identical concurrent counts share one evaluation; finished results are not cached. A client
that disconnects or cancels stops all parts.

### Limits

Scan threads yield their core every 0.2 ms, and their store requests rank below those of checks, batches and prefetch.

Segments may have any size. If an expression's page directories exceed 1/56 of the heap (about a
dozen segments of 2 billion ids at 512 MiB), the scan runs in passes over id ranges and reads the
directories again for each. Reads also shrink as operands multiply: with 256 large ones, a 512 MiB
reader fetches single pages at about 50 MB/s. Such a count outlasts the Java client's default scan
timeout of 5 minutes on a small fleet, so raise it or count id ranges.
