# Publishes, collections and rebuilds with a million segments

## Problem

At 250 versions a second, [acknowledgements](catalog-tail.md) missed their 2 s at p99 in two runs of three. A rebuild of 200,000 segments had not finished in 240 s.
A collection [listed 3,000 pages in sequence](collector-request-rate.md), and deleted 80 versions a second at best.

## Method

`roost bench-catalog` runs everything in one process, on an in-memory store with 20-80 ms a request. It counts round trips and memory, but not the CPU time of HTTP.
Collections and the rebuild were timed once each, on three cores of a busy machine, after 16,250 replacements of different segments.

## Roofline

| Work | Requests | Least time |
| --- | --- | --- |
| A publish with a load id | 12 in sequence, and a wait for the head | 0.65 s, and 0.35 s more behind another writer's whole announcement |
| The three listings | 3,000 pages | 160 s in sequence; 2 s as 96 ranges |
| A replaced version | 1 for its mark, 8 to verify its successor and delete it, 1 to delete the mark | 2,500 requests a second at 250 versions, so 125 in flight |
| A rebuild | 3 for each segment: its pointer, and the records of that version and the next | 293 s on 512 connections |

## The head

Two writers in step read the head between the other's write of the head and of the guard. So the later one won the head, lost the guard, and began again,
which counted toward the four losses that pause every announcer. It now reads the guard and moves it on, which the guard's rule always allowed.
A writer that has not lost for 5 s also replaces its last head without reading it, which helps only [a single busy writer](hot-list-pipeline.md).

| Build, in three alternating runs on four idle cores | Acknowledgement p50, s | p99, s |
| --- | --- | --- |
| a37d18da | 0.93-0.94 | 2.26, 2.60, 2.07 |
| With these changes | 0.89-0.91 | **1.80, 1.35, 1.90** |

The reader had each version 0.45 s later at p99, from 56-59 kB/s. The tail is still the race for the head. Not built: one writer that announces for all, and sharing the
read of the store's time between concurrent loads, where one hung read would hide a jump of the clock from all of them.

## Collections

| Collection | Before | After |
| --- | --- | --- |
| Writes 16,250 marks | 230 s, 88,401 requests | 39 s, 23,878 |
| Deletes those versions | 286 s, 154,130 | 84 s, 154,524 |
| Deletes their marks | 226 s, 88,379 | 27 s, 23,827 |
| Live heap at its end | 769 MB | 476 MB, half of it the catalog |

Each includes the audit of 1,024 segments, which takes 15 s. The changes were not timed separately, but the request counts show the second one's gain.

- **Concurrent ranges.** A listing splits the rest of its range after each prefix of a page's common beginning, so it needs no knowledge of the names.
  The first version split at the next character, as in `data/23`. It passed on the in-memory store and MinIO, and **lost 18 of 5,000 keys on SeaweedFS**, which skips a directory that
  `start-after` names. Split keys now end in a tilde. Marks are still listed in sequence, because that store orders directories of different lengths in its own way.
- **Marks need no pointer.** A mark says only what the catalog showed, and deleting one only restarts a retention time. The pointer is verified before the deletion of an object, as before.
- **A compact inventory** holds numbers and ETag hashes, and builds a segment's keys when they are needed. Collecting one range of names at a time would need less,
  but objects are ordered by hash and pointers by name.
- **Up to 256 requests in flight**, from 64 segments, and half as many after each throttled one. A fixed rate limit is too low for the deletions or too high for a throttling store.
  The effect on a fleet's checks was not measured.

Every writer still runs its own collection, so two writers list everything twice.

## Rebuilds

A million segments took **185 s** and 3,003,657 requests, with 640 workers on 1,280 connections. With 128 workers and sequential listings it is 17 minutes by calculation.
A writer and `rebuild-catalog` open that many connections only under a descriptor limit of 16,384 or more, and a catalog below 200,000 segments keeps 128 workers.

Rejected: leaving out the read of the current record where the listing shows only the pointer's object. It would fit 512 connections,
but miss a restored pointer whose number a deletion had taken. Also rejected: reusing the old snapshot's entries for unchanged ETags, since a restore brings back both.
