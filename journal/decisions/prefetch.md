# Prefetch in large ranges

## Problem

After three readers restarted under load with 300 GET/s, prefetch reads averaged 55 KiB. Misses had already cached scattered
pages, and a read ended at the first page that was cached or in flight. The store limits requests and not bytes, so 2 GiB
needed 38,000 reads where 1,000 would do.

Two classes also guessed at what the store's queue now knows. `PrefetchRateLimit` had a slow and a fast mode, chosen by the miss ratio,
the free space and a refill credit. `PrefetchBackoff` excluded a key range for 30 s after any failure, which a restart had to undo by a special call.

## Decisions

| Question | Kept | Rejected, and why |
| --- | --- | --- |
| Gaps | A read bridges up to 256 KiB of pages that are cached, in flight or not worth loading, or a whole block while the store limits requests. A waiter stays with the read that it joined. | Bridging other readers' partitions. The table omits their pages, and a peer would be asked for them. |
| Pace | In proportion to hits per byte: 160 MiB/s at a hit in 30 s for a page, and at least 16 MiB/s | No pace, leaving it to the store's queue (not built). That queue budgets requests, so any rarely used segment would arrive as a burst of 250 MB/s on the cores that answer checks. |
| Failures | A version has one read at a time until one succeeds, starting after the failed range | Retrying the failed range first: one damaged page then blocks the rest of its version. |

`PrefetchTest.readsBridgeCachedPages` caches every third page of a 32 MB object, and the mean read then exceeds 1.5 MiB.

## The slowest pace

`roost bench-cache --scale rack --cache 210MiB --warm-up 60 --duration 60 --restart --seed 71 --data-seed 72`, one deterministic run each:

| Build | Misses in each 10 s after the restart, % | Cache in use, % |
| --- | --- | --- |
| 2ca49b20, two modes of 8 and 32 MiB/s | 17.09, 1.34, 0.48, 0.44 | 21, 75, 100 |
| Proportional, at least 8 MiB/s | 18.51, 1.20, 0.62, 0.47 | 20, 56, 79, 97 |
| Proportional, at least 16 MiB/s (30c879af) | 12.08, 1.03, 0.50, 0.44 | 22, 63, 96, 100 |

I expected the proportional pace to make the floor irrelevant. It did not, because most bytes of that cache are in small, rarely used
objects, which only the floor loads. The last row also has two commits to readiness and admission, which probably explain its first 10 s.

## What limits a read now

The partition. A segment that is placed by range has at most 512 slots, so a dense one of 256 MiB is read in 512 KiB pieces, and
a sparse audience in smaller ones. On three readers that loaded 1.2 GB from nothing, prefetch reads averaged 237 KB.

A reader with half a core and a cold JIT compiler does not recover from such a start at 13,500 checks/s within a minute: its
cache thread gets 0.1 cores, the fetch buffers stay full, and the store sends two to three times what the reader takes in. A
profile of that thread showed no single cause. With a whole core for each reader, the same start was warm in 20 s.
