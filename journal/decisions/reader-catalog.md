# The reader's catalog table

## Problem

One poll proves every segment fresh only if the reader holds the whole catalog. A 512 MiB reader then had
an 80 MiB heap, and the target is a million segments.

## Options measured

One million entries inserted in name order, then random look-ups among 40,000 of them, by a throwaway
program (Serial GC, compact headers, 32 shared cores at load average 67-100). Runs alternated.

| Table | Names | Heap | Insert all | Look-up |
| --- | --- | ---: | --- | --- |
| Fixed 52-byte fields in 2 KiB blocks (`0ff571f`) | `audience-000123456` | 74.7 MB | 1.37, 1.02, 1.11 s | 446, 871, 1,151 ns |
| Front-coded names, varint fields (`01cad38`) | the same | 29.3 MB | 1.37, 1.50, 1.82 s | 1,067, 832, 1,301 ns |
| Fixed | random UUIDs | 95.6 MB | 1.59 s | 926 ns |
| Front-coded | the same | 63.5 MB | 2.22 s | 1,649 ns |

The first guess was that fixed-width rows were compact enough. They ran at 4 GiB, but are larger than
the old generation of a 512 MiB reader. The compressed table won: a look-up happens only when an
expression is first seen or after a publish, because prepared expressions keep their resolution and
validate it with one generation counter.

The first table also had no budget, so a large catalog would have ended in `OutOfMemoryError`. Now
segments beyond 35% of the heap resolve through pointer reads.

## Whole processes

`bin/roost bench-catalog`, 20-80 ms store latency, one run each at load average 40-165:

| Table | Options | Ready after launch | Segments loaded | Idle requests/s per reader |
| --- | --- | ---: | ---: | ---: |
| Fixed | (default: 4 GiB) | 4.5 s | 1,000,000 | 2.90 |
| Fixed | `--segments 40000 --readers 8 --memory-limit 512MiB` | 8.5 s | 40,000 | 2.88 |
| Front-coded | `--memory-limit 1GiB` | 5.9 s | 1,000,000 | 2.85 |
| Front-coded | `--memory-limit 512MiB` | 5.9 s | 876,631 | 2.90 |

The deferred version switch is covered by tests, but its own gain has not been measured.

## Exact rules in 0.6.0

### Freshness

Each reader holds the whole catalog in memory and polls it every 400 ms: a GET of the
head guard, then a conditional GET of `catalog/head`, or of its tail while many versions land.
If a poll fails or is unanswered after 200 ms, the next one starts then. A poll
counts for 1.9 s from when it was sent, by the larger of monotonic and wall-clock time.

| Polls sent in the last 1.9 s | Queries | `GET /v1/segments` |
| --- | --- | --- |
| One returned a complete catalog | Resolve from memory | Works |
| The head was missing, corrupt or rebuilding | Read each segment's pointer, which then counts for 1.9 s | `store_unavailable` |
| None was answered | `store_unavailable`, also for cached or pinned data | `store_unavailable` |

A bucket with no head, pointers, settings or objects is served as empty.

The catalog costs about 30 bytes a segment, plus the part of each name that its neighbour does not
share, and may use 35% of the heap. That is 39 MiB on a 512 MiB reader, or about a million names like
`audience-000123456`. Beyond that the reader logs an error,
resolves the remaining segments by pointer reads and refuses listings.

### Version constraints

| Request | Resolution |
| --- | --- |
| `vip` | The current version. An unknown name fails without a store request. |
| `vip@>=6` | The current version if it is at least 6. Otherwise the reader reads the pointer. |
| `vip@latest` | The version in the first pointer read that is sent after the request arrives, or a later one |
| `vip@5` | Version 5, even if the segment was deleted later. A reader remembers 4,096 replaced versions and reads the history for others. |

A version's tag is the nonce in its object's key, or `ffffffffffffffff` for a deletion. For `vip@>=6~TAG`, version 6 of this store's history must
have that tag. A reader remembers the tags that it has seen, up to about 260,000 on 512 MiB, until it next loads the
catalog's snapshot. For any other replaced version it reads the pointer, and the history if that version is not among the last eight.

Every 2 s a reader reads one byte of up to 16 replaced versions that have been in its cache for 4 s. Until such a read finds a version
collected, cached pages answer its checks, exactly. No check waits for these reads.

`version_not_found` always rests on a pointer read sent after the request arrived. Requests share
pointer reads, and a reader starts at most 20 a second for one name and 200 a second in all. With
320 reads pending, requests that need another one get `overloaded`. So while the head is unusable,
a reader can keep about 380 segments fresh. These reads yield to the work that ends them: there are none before the first snapshot has
loaded or failed three times, 10 a second while a later one loads, and their rate halves when the store throttles. The writer service starts a rebuild within
about a second; without one, the next publish, `roost gc` or `roost rebuild-catalog` does.

### Version identity

A version is its number and its object, because a store whose restore was not confirmed can reuse a number. A poll proves a version only
while the catalog holds both. For any other version, such as one that is not announced yet, the reader reads the
pointer every 1.9 s while the segment is queried. It also compares the pointer with the history before it reports a
version as absent, and whenever no recent poll covers the segment.

| Finding | Result |
| --- | --- |
| A pointer is behind a version that the reader had seen before it sent the read, gives that number another object, or is behind its history | Every query of the segment gets `corrupt_data`, pinned ones too. The message and the log name both versions or objects, and `roost_version_regressions_total` rises. |
| A peer answers a check or a part of a count from another object | The answer is discarded, and another reader or this one does the work. |
| A cursor or a Java iterator reaches a reader with another object | `corrupt_data`; start the query again. |

The reader serves the segment again within 2 s after its pointer has the known object or a higher version number, or
after a restart. Listings show the newest version that the reader has seen. Caches and shared counts are keyed by
object. backup.md has the procedure for a restore.

### Switching to a new version

Clients pass their last-seen versions, so the first reply that names a new version forces every
reader to serve it. If the fleet probes a segment twice a second or more, readers therefore keep
serving the old version while they load the new one. Each switches 1.7 s after it sent the last poll
that lacked the new version, or 0.5 s after it has applied a small change set. Later versions do not extend that time, and each is deferred in turn.

Rarely used segments and deletions switch as soon as a poll shows them. A request with `@latest`, or `@>=N` for
the new version, switches the segment at once, and so does a listing that includes it.
