# Filling from peers

## Problem

Every reader that needed a page read it from the store. Republishing a global segment cost 25-87 times its bytes, and
copies of hot data would have multiplied that. Readers poll up to 400 ms apart, so the first request for a new version
usually reaches a source that has not heard of it.

## Options

Only the kept ones were built. The others were rejected by reasoning, not by measurement.

| Question | Kept | Rejected |
| --- | --- | --- |
| A source lacks the page | It says so, and the caller asks the next ancestor. Only the first replica loads. | The source asks its own parent. Two readers with different assignments can then wait for each other's read in flight, which a hop limit does not prevent. |
| A source has not polled the version | The request carries the descriptor. The read is listed under that whole descriptor, and a parallel pointer read confirms it for the cache. | Resolving it like a query causes a switch. Waiting for the poll takes a third of the 1.2 s for warming. Reading the pointer first adds a serial GET. |
| A source does not keep the page | The read's fetch buffer stays for one second. | A cache of page arrays on the heap: fills would allocate hundreds of MB/s in a heap of about 110 MiB. |
| Flow control | A request names up to 2 MiB, so the GET is large. A reply holds 128 KiB, and the caller asks again. | One reply of 2 MiB exceeds an event loop's buffer budget on a small reader. One request per 128 KiB makes 16 GETs. |
| Scans | Cached pages only. A read that has no buffer yet first tests one page. | Loading through peers would send every cold byte over the network twice, and lose the early GETs of cold counts. |

The first version failed a fill when the fetch pool was full, and then read the store. Scans may hold three quarters of
that pool, so a fill now waits up to 250 ms for a buffer. The gain was not measured by itself.

## Results

In `PeerPageSourceTest`, 24 readers that keep nothing and do not know the version read each byte from the store once.

A `send` run with full-size objects, 36,000 checks/s and counts (seed 61) read 1.04x and 1.06x the bytes of two
republished global segments, up to the end of the run 14 and 74 s later. Two runs on an overloaded machine, in which
nearly every check was late or failed, read 8.1x and 10.6x. Fills probably timed out there: the fallback to the store
draws on no retry budget, and only the fetch scheduler's concurrency limit bounds it.

A review found that a fill whose peers fail holds its buffer while its store read waits for a second one, so fills could
take the whole pool and stall until their timeouts. They are now limited to half of it.

On 24 machines with full caches and injected kills, republished segments were read up to 1.29x, and a tenth of the FILL
requests failed. The link carried about 59 MB/s to one peer. A scan could have over 10 MB of replies in flight, which
alone approaches the first timeout of 250 ms. Bulk requests now share a window of 16, and a scan's timeout is 2 s. That
cause is inferred from the counters, and the change has not been measured.

## Exact rules in 0.6.0

Only one reader, a partition's *loader*, reads it from the store. That is its first responsive replica that has been warm,
or else the replica that started first. The others send it FILL frames. A directory, with the pages of an object of up to 128 KiB, is placed like the first page, or for a tenant's segment like an id that its name selects.

Before the loader, a replica asks its ancestors in a tree of the replicas, with 6 children each. A reader that does not serve the partition
asks one that does, in its own zone if possible. Counts and exports ask only for cached pages, and read the rest from the store.

The loader reads what it lacks, even of a version that it has not polled yet. It shares each store read among
all callers, offers the pages to its caches, and keeps them for one more second in at most an eighth of its fetch buffers.
A reader never passes a request on, so differing assignments cost at most a duplicate read.

A loader that answers `overloaded` is not bypassed. Within the retry budget, a caller moves to the next loader,
and after three to the store, when one:

- returns bytes that fail verification, fails its store read, or has lost the store;
- answers no ping for about 100 ms, or for 2 s (4 s for a prefetch) if both readers have just started;
- reports that the store has answered none of its reads for four hedge delays (about 0.4 s), unless the caller's are stalled too or no query waits;
- has not replied in 2 s, unless the pages are rarely used.

Scans and prefetch together keep at most 16 requests for cached pages in flight, which bounds the queue on the link.

The descriptor in a request is untrusted. Bytes read under it enter the cache only if the catalog or the segment's
pointer has the same descriptor. A reader accepts 1,024 pending requests and builds 128 KiB of replies per connection at a time,
off the event loops.
