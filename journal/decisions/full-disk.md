# Why a full disk kept writing

## Problem

At [`peak-local`](reader-heap-at-peak.md#the-whole-peak-local-9084b381) the disks are full by design: nine of 3 GiB hold 20 GiB of replicas and as many standby copies as fit.
In one run of 6f2a82e1 they took 50-65 MB/s and 300-500 GET/s for 50 versions a second. The fill's thread had 32% of a reader's allocation, mostly decoded runs of the index, and a third of its CPU time was in `pwrite`.

**Wrong guess: that profile showed a steady fleet.** It was taken in the last seconds of the first fill, while six readers had 15,000-30,000 segments queued.

## Roofline

A version needs one write of its replica and at most one of its standby copy. At a mean of 105 kB that is 10 MB/s for 50 versions a second, apart from the updates of hot segments.

## Method

A program that is not in the repository runs one reader's `DiskFiller` on a real disk, with a manual clock and an in-memory source: 20,000 log-normal segments, 6,000 of them spanning six readers,
a disk of 1.5 times the reader's replicas, ten versions a second, and noisy Zipf rates for 2,000 segments. Its limit is **at most 25-33 MB a minute**, the reader's replica and standby share of what was published.
The rows are the means of minutes 3-7 of one run each, on a busy VM. The counts vary by about 10% between runs, and the CPU time by 30%.

| Each row adds to the one above, per minute | MB written | Writes | Reads of the source | CPU time, ms | MB allocated |
| --- | ---: | ---: | ---: | ---: | ---: |
| 6f2a82e1 | 70 | 6,800 | 1,090 | 550 | 115 |
| A change decodes an object's runs once, not three times (minutes 6-7, in which the row above allocated 141) | 78 | 7,400 | 1,140 | 620 | 70 |
| **The reserve holds** | **22** | **1,430** | **460** | **350** | **45** |
| Runs are divided at block boundaries, and objects with many checks not at all | 22 | 1,270 | 450 | 290 | 43 |
| Other readers' blocks are not written | 20 | 960 | 450 | 300 | 41 |

## Causes

- **The reserve did not hold.** Data that could displace nothing had to leave 2% free. But each new small object left a few blocks of other readers' ids, and one evictable block lifted the rule.
  So each sweep filled the disk to the last block with the lowest standby copies, and the next versions evicted them. Now the free and the evictable blocks together must cover the reserve.
- **Small objects were written whole and then cut.** That left free ranges of 10 kB on average, and each later write and run was as short. Adding a run costs time in proportion to the object's runs, so the cost for a large object was quadratic.
  The runs of one flush now enter the index together.
- **A cut object cannot be restored.** Every small object that spanned readers lost its foreign ids, even the hottest, so a standby or a restarted reader needed a peer or the store to move it to memory.
  One whose standby copy outranks an unchecked replica now stays whole. That costs 2% of the disk: the standby copies miss 3.4% of the hits instead of 2.9%. I did not measure its gain.
  My first version ranked each of its runs by that run's ids, and so still evicted some in fragmented space. I found that only because a mutation of other code failed its test.
- **The queue of a fill** had four objects for each of up to 32,768 names, beside the million that the collector marks. It is now one packed stack for each rank, of 2 MiB in all (calculated, not measured).

## Tried

| Change | Result |
| --- | --- |
| One `io_submit` for the writes of a flush | The 9,900 writes in the minute after two of six readers left took 93, 174 and 115 ms of CPU time instead of 426, 416 and 326, and 0.3-0.6 s instead of 1.1-1.2 (alternating runs). Kept. It is in the last two rows above. |
| Dividing large objects by role too | 1% more useful bytes, and their pages can then not be sent to a standby. Rejected. |
| A pause of 10 ms between the fill's steps, so that completions share wake-ups | Three readers on two cores, one run each: the thread that builds replies woke 0.6 times a request instead of 1.4, but no thread's CPU time fell, and the fill was slower. Rejected. |
| Loading a missed segment next | Not built. A missed small object is already written through, and a new or doubled rate queues its segment. After two of six readers left, the model's missing hits stayed at 3%, all of them in segments without a rate. |

## The whole `peak-local`

One run of each build, with different seeds and schedules. 3d71b9d1 also has other collector options and a paced fill, so only the counts belong to these changes.

| Per second, after the first fill | 6f2a82e1 | 3d71b9d1 |
| --- | ---: | ---: |
| MB written at 20 versions (limit: at most 4) | 19-26 | 2-3 |
| MB written at 50 versions (at most 10) | 29-66 | 11-22 beside the last standby copies, and 42-66 for 20 s |
| Store reads for checks at 50 versions | 2-4 | 5-7, for a cause that I did not find |

In those 20 s all readers also prefetched and evicted memory pages at once, so the placement may have changed. They hold the run's worst p99 without a fault, 25 ms.

What remains:

- **Sweeps** make nearly all of the model's allocation, at 500 bytes a segment, and a third of a reader's after a zone's loss. Two thirds of that is listing the catalog, also for segments without a role.
- **A small standby copy costs up to 1 ms of CPU time** over both readers, if the fill's four threads did nothing else in that run. It passes between threads eight times.
- A fifth of the disk is padding, directories and foreign ids. The timer of store reads wakes every 5 ms while any is in flight.

## The model test

`DiskModelTest` runs random publishes, change sets, reused version numbers, placements, power losses that mix old and new sectors, and reads that wait while their blocks are reused.
Over 300 sequences gave no wrong answer. Without the block's checksum, its object hash, or the nonce and directory checksum in that hash, 4, 6 and 6 of 6 sequences fail.
It found one fault: a small object that had lost only its directory counted as complete, so its loads into memory never used the disk again.

## Not merged

`Prefetcher` and `FillPlan`, and the three layers that share reads, stay for [the same reasons](small-objects.md#not-merged). Only `PageSource`'s three methods became one.
