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

## Exact rules in 0.6.0

The details behind docs/storage.md and docs/administration.md.

A pointer is damaged if it is corrupt, or if it is missing or old according to this evidence:

| Evidence | Shows damage if |
| --- | --- |
| History | The next version has a record, or the current version's record names another load or object |
| Settings | They have a later epoch, policy or abort. This alone does not stop queries. |
| Catalog | It has a later version, or another object for a version |
| Objects and marks | They belong to a later epoch, or show that a later version was committed. An object without a pointer counts unless a complete catalog lacks the segment, which `gc` and `rebuild-catalog` record as initial settings. |

A concurrent publish is never taken for damage: the pointer is read again after the evidence, and must be unchanged.
Publishes, deletes, rollbacks and policy changes of a damaged segment fail with `corrupt_data`, and a load that had sent
its CAS gets `outcome_unknown`. The collector leaves its objects alone. Readers keep serving the catalog's version until
they need the pointer, and then refuse the segment. `roost repair` ends all this.

Release 0.2.0 wrote no record for the last 8 versions. The next collection or publish adds them. Until then the
catalog is the evidence, and `gc` and `rebuild-catalog` copy a damaged segment's entry to the history. If the catalog
is lost in that period too, the last version looks like an abandoned upload. The segment then counts as damaged, and its repair requires `--object`.
That also holds for an upload after a version of 0.3.0, which 0.2.0 may have followed, until a collection or publish writes the segment's
key under `guard/upgraded/`. From then on `verify` only warns of such an upload, and collections keep it until the next publish.

### Repairs

| Outcome | Meaning |
| --- | --- |
| `intact` | The segment was not damaged, or another process repaired it. `--object` was not used. |
| `restored` | The pointer and the history describe the latest version again, with the latest policy. |
| `recomputed` | The latest object was computed from an intact version and the recorded updates, matched its checksum and was written again. No version or load changed. |
| `republished` | The ids of `--object` were copied to a new version. So were the latest ids if a later number may have been used, one number had two objects, or a load follows a `lost` version. |

`--from LOCATION` also takes the intact version from a backup. Without one, a replacement or an update of over 2^20 ids cannot be recomputed.
A segment without additions since its last `--allow-removals` can simply be published again.

If the latest version cannot be recomputed or has no record, the repair fails and lists the segment's objects. `--object KEY` publishes one's ids, and
`--object none` a tombstone. Either declares the later loads lost, as a rollback does: repeats of additions apply again, and repeats of other loads get `conflict`.
After `none` or an object without a record, that holds for all loads. `--object` also publishes an unrecorded version of release 0.2.0.
It gets `conflict` if another process repairs the segment first.

A history record and its load key are written from each other. If both are missing, the version becomes `lost`: a query that pins it gets `version_expired`,
and no earlier load counts as applied. Restore a corrupt record without a copy from bucket versioning, or delete it to accept that.

If the pointer and `settings/NAME` are both missing or corrupt, the policy is lost. The repair then warns, and sets `--max-removed-share 0 --retention 3650d`
until you set the intended policy. Release 0.2.0 wrote no settings.

`verify` reports a key as corrupt only if 32 reads over 2 s fail alike, and the bytes match the store's own checksum. Other failed reads were damaged in transit, and
end in `store_unavailable`. If another network path gives the same result, the store's disk is damaged: run `roost repair`, after saving and deleting the key unless it is under `data/`.
With SSE-KMS or SSE-C the store has no usable checksum, so try another path before you pass `--object`.

A damaged key under `history/NAME/combined/` is only a warning: later additions write it again.

`gc` and `verify` report unavailable keys of a reachable store with their segments. After one has failed for 30 s, others get at most four attempts.
If a whole top-level directory, such as `history/`, has not answered for that long, its other keys fail at once.
