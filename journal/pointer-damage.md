# Deleted and restored pointers

## Problem

In f3adcc0 a segment's last 8 versions were recorded only in its pointer, and a missing pointer meant a new segment.
After a deletion at version 3, a publish was acknowledged as version 1. After a restore by one version, a second
version 3 was acknowledged and the collector deleted the first one's object. A catalog rebuild erased the last trace.

## Evidence

| Option | Result |
| --- | --- |
| The catalog alone | Not enough: it is rebuilt from the pointers. It stays as the evidence for versions of f3adcc0. |
| A listing of the objects | Not enough: an object of version V + 1 may be an abandoned upload, and a tombstone has none. Used when the current version has no record. |
| A listing of the history | Not built. It grows without bound, and its keys do not sort numerically. |
| A record of every version, without gaps | Chosen. One GET of record V + 1 shows whether a pointer is behind. |

The record is written before the announcement, not beside it, although that costs a round trip. A restored copy has
its old ETag, so a load in flight can swap it. The record's `If-None-Match` then keeps its object out of the catalog.

Version records hold neither the policy nor the epoch. A repair would have dropped an opt-out list's grow-only policy,
and a restore could undo a fence whose upload was already deleted. `settings/<segment>` copies both. It has its own
prefix, so that a rebuild finds a deleted segment without a pointer and does not list the history.

Reading the catalog only for suspicious segments was rejected: a tombstone that f3adcc0 published leaves no other
trace. So every publisher reads the snapshot once, and the head with each load.

An object without a pointer is not always damage, because f3adcc0 uploads version 1 first. It counts as damage unless
a complete catalog lacks the segment. At first nothing stored that finding, and a rebuild has no catalog, so
`rebuild-catalog` turned an abandoned first upload into damage that blocked the segment's publishes. Collections and
rebuilds now store it as initial settings. A version 0 pointer was rejected: the object would then be collected, and it
may be the only trace of a version 1 that a rebuild by f3adcc0 dropped.

A load that read a pointer before f3adcc0 replaced it could swap a restored copy and reuse that number, since no record
stopped it. The publisher therefore reads the catalog again between its swap and its record.

Two gaps remain, both only around a publish of f3adcc0:

- If its pointer and the catalog are both lost before the next collection, a repair skips its version, because the store
  then looks as it does after an abandoned upload.
- If the pointer is restored between its swap and its announcement, a new load can take the same number first. f3adcc0
  compares only numbers when it announces, so it acknowledges its load too.

## What the simulation found

Odd seeds delete, corrupt or restore pointers while loads, collectors and repairs run.

| Seed | Fault | Change |
| ---: | --- | --- |
| 727 | A load swapped a restored pointer, and a reader served that object for `@>=2` before its next poll. | The reader reads the requested version's record in parallel with the pointer. |
| 3573 | With the head and the only pointer deleted, a new reader took the bucket for empty. | It also lists `settings/` and `data/`. |
| 1833, 5919 | A restore undid a fence, and a stalled load committed its deleted upload without being acknowledged. The repair then published a tombstone, or named the missing object. | The repair requires `--object`. |
| 328 | A write that lost every race was reported as `internal`. | It is `store_unavailable`. |

Seeds 87 and 19 were errors of the checker: a repeated swap has another timestamp, and damage can undo a commit that
has no record. Seeds 0 to 9,999 then passed in 56 s on 4 cores, with 237,949 acknowledged loads, 112,803 damage
reports, none of them for an undamaged segment, 10,516 repairs, 34,390 repairs that found nothing and 25,927 clock jumps.

Seed 9,100,325, the only failure in 30,000 new seeds, was the case of seed 1833 with a load that crashed before its
record. The repair asked for `--object` as intended, and every acknowledged version was intact. The checker had looked
only at records to predict that request. It now reads the pointer too, and fails if the missing object was acknowledged.

| Planted bug | Reported as | Failing seeds of 200 |
| --- | --- | ---: |
| Report damage without reading the pointer again | Damage of a healthy pointer | 81 |
| Acknowledge without the record | P3 | 10 |
| Age marks by the store's clock alone | P10 | 13 |

## Cost

The evidence adds two sequential round trips to a publish, or three to a segment's first, and the later catalog check
adds another read of the guard and the head. Before that check, `roost publish-all` of 10,000 files of 100
ids ran alternately against the test store at 20-80 ms. Both shared 4 cores of a busy machine, so CPU time dominated.

| Seconds | f3adcc0 | With evidence |
| --- | --- | --- |
| New segments | 33.9, 28.0, 33.5 | 51.2, 44.1, 50.5 |
| Second versions, one run | 25.8 | 40.0 |
| `rebuild-catalog`, one run | 9.4 | 23.7 |

The second column includes the head guard. One more pair, 23.9 and 62.7, is invalid: the launcher ran a build.

`tools/loading/run benchmark.py`, with the publisher on 8 cores of a shared VM. The `segments` runs alternated, beside a
fault run and a build on other cores. The others ran three times per commit in turn.

| Seconds | f3adcc0 | 07512bb |
| --- | --- | --- |
| `segments --runs 1`: 40,000 new segments | 49, 47, 79 | 115, 137, 134 |
| Its user CPU time | 139, 132, 147 | 265, 262, 282 |
| `text --size 1` | 1.25, 1.24, 1.29 | 1.96, 1.98, 1.97 |
| `roaring` | 2.29, 2.04, 2.15 | 3.22, 3.11, 2.76 |
| `text` | 3.52, 3.50, 3.93 | 5.35, 4.99, 5.04 |
| `parquet` | 4.88, 4.55, 4.64 | 5.63, 4.93, 4.55 |
| `csv` | 5.18, 5.22, 5.02 | 5.72, 6.28, 5.94 |

A new segment now takes five PUTs instead of two, plus the reads of its evidence. Nothing has been tried to reduce that.
