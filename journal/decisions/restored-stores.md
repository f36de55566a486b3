# Restored catalogs and buckets

## Problem

Release f3adcc0 assumed that the store never goes backward. Three cases gave wrong answers, and `CatalogRestoreTest`,
`StoreRegressionTest`, `ObjectIdentityTest` and `QueryLoadStoreTest` reproduce them on that release:

- After a restore of `catalog/head` on S3, a new reader served the old version.
- After a restore of the bucket and a publish, running readers answered from the lost object, also for their peers.
- `--from-query` published one store's ids to another, because the version numbers happened to fit.

## The guard on every store

The guard already exposed an old head on MinIO, so the store probe was deleted. A poll is now two sequential GETs
everywhere, which is 1,000 GET/s for 200 readers instead of 500 (calculated). Polling the guard alone would prove
freshness, but a process of f3adcc0 rebuilds the catalog on S3 without moving the guard, and such a reader would then
stay stale. It becomes possible once that release need not be supported.

| Giving an unguarded catalog its guard | Result |
| --- | --- |
| A rebuild | Not built. Readers keep only about 380 segments fresh meanwhile, so the upgrade would be an outage. |
| Mark the head, then write the guard | Not built. Between the two writes, both releases find the head corrupt. |
| Write a guard of generation 0, mark the head, then raise the guard to generation 1 | Chosen. Every intermediate state is valid for both releases. |

The guard slows contending publishers. These are 256 separate publishers at 20-80 ms, on 4 cores of a shared machine
with load averages of 20-95, alternating within each series:

    bin/mvn -pl roost-storage -am test -Dtest='ConcurrentPublishTest#separate*' -Dpublish.benchmark=true -Dpublish.publisherCount=256

| Seconds | Series 1 | Series 2 | Series 3 |
| --- | --- | --- | --- |
| No guard (f3adcc0) | 8.0, 8.9, 4.7 | 6.8, 6.3, 5.7 | 7.1, 7.2, 7.1 |
| Guard read before the head (commit c76bc7a) | 11.6, 13.4, 9.7 | 9.9, 9.7, 7.6 | 15.6, 10.1, 9.9 |
| Head read before the guard (chosen) | | 7.6, 7.0, 8.0 | 8.6, 10.6, 6.9 |

Reading the guard first was a wrong guess: it shortens the head's compare-and-swap window, but lengthens the guard's.

## Telling a regression from a race

A reader is often ahead of the catalog, because a request made it read a pointer before the announcement. So a catalog
that lacks a known version proves nothing. It only clears the row's confirmation, and the segment then needs pointer
reads. The evidence is a pointer that is behind what the reader knew when it sent the read.

| Option | Result |
| --- | --- |
| Follow the store backward | Not built. It would silently drop opt-outs that the reader has already served. |
| Refuse everything until a restart | Not built. One deleted pointer would stop all segments. |
| A set of suspect names | Not built. A restore can affect a million segments, and the set would break the memory limit. |
| One byte of marks in each table row, swept after a snapshot load | Chosen |

Replaced versions were a second copy of the fault: when the restored store has already passed the reader's number, the
current version is right, but a pin still resolved to the lost object. They are now dropped at every snapshot load, and
whenever a new version is not known to succeed the previous one. A first draft also dropped the pin that the same
pointer read had just resolved, which `resolvesAPinnedVersionBeyondTheShortHistoryOnce` caught.

## Objects on the wire

The caller compares the object id in the reply. Putting the id in the request would have needed a negotiated protocol
version, whereas f3adcc0 ignores an unknown request flag. Clients' checks do not set the flag, so their frames are unchanged.

A cursor has no spare bytes that f3adcc0 would accept, and must work on any reader during an upgrade. So readers issue
the old format while the member list has an old reader. Peer messages and member lists have no spare field either, but
f3adcc0 never draws an incarnation with the top bit set, so that bit marks a new reader.

## A rolling upgrade

One reader of each release answered verified queries throughout, on a bucket that f3adcc0 had written: once on
the test store and once on MinIO. No query failed or was wrong or stale in any step.

| Step | Test store | MinIO, where f3adcc0 has a guard |
| --- | --- | --- |
| Forwarded checks, cursors and command-line clients across releases | Exact | Exact |
| A new publisher | Added the guard; no reader read a pointer | No change |
| An old publisher afterwards | Moved the guard | Moved the guard |
| The first head was restored | The new reader read pointers; the old one accepted the head | The new reader read pointers |
| An old `rebuild-catalog` | The new reader read pointers and refused listings until a new writer started | No effect |
| The head was deleted three times under a writer of each release | Usable when checked 4 s later | The same |
