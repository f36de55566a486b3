# The history of an id, and the lifetimes of updates and segments

## Problem

"Why did this person get mail last Tuesday?" had no answer once the versions were collected. Each update's ids were stored, for the rules of removals and rollbacks, but
for ever and without an index. The target is 5 s for a list with 100,000 versions over a store with 20-80 ms, and no new round trip in a publish.

## Roofline

A look-up needs five dependent steps: the pointer, the listing of the index, its pages, the matching records, and their ids. That is 0.25-0.4 s, and a command needs about 1 s to start.
Without an index it needs two requests for each version, 200,000 in all: 39 s even with 256 in flight.

## The index

| Option | Requests for 100,000 versions | Why not |
| --- | --- | --- |
| A key for each id, written by the publisher | 1 | 350 more PUTs a second for a hot list, about $4,500 a month. Not built. |
| A Bloom filter in each record | 100,000 | Still a request for each version. Not built. |
| A sorted block with a directory, for 256 versions | 780, in two steps | The directory is a second read. Not built. |
| **A hash table of equal pages for 256 versions, written by collections** | 390, and up to 530 for the newest versions | Chosen |
| The same, merged into larger levels | About 50 | Expiry would have to rewrite large blocks. Not built; it is the next step for millions of versions. |

The listing gives each block's length, and its key the page count and seed, so a page is one ranged read. Pages are padded to the longest. With a fixed hash, chosen ids could fill one page and make
that padding quadratic, so the seed is the last version's nonce. A block only selects versions, and the answer always comes from their records and ids. So a lost block costs time, and backups omit the index.

## Measured

A list of 100,100 versions, each an addition of 350 ids, in the test store at 20-80 ms. The store shared two cores with the command or the writer, on a busy machine. Each range covers three ids.

| Look-up | An id in 1 version | An id in about 500 |
| --- | --- | --- |
| HTTP, 256 reads in flight | 1.9-3.1 s | 1.6-2.5 s |
| HTTP, 64 in flight | 1.5-2.6 s | 2.5-2.7 s |
| The command, 256 in flight | 3.9-4.9 s | 5.9-7.6 s |
| The command, 64 in flight | 3.5-5.3 s | 6.9-8.0 s |
| The same with only the JVM's first compiler, alternating with the row above | 3.0-4.2 s | 5.2-5.5 s |

I expected the store's latency to dominate. On two cores it is the S3 SDK in a cold JVM: `roost policy` alone takes 1.5 s. So 64 reads in flight cost little, and they leave a writer's connections to its loads.
One collection indexed the whole list in 117 s, with 256 in flight. The index has 97 MB, 2.8 bytes an id. Expiry deleted the ids of 5,288 versions in its 30 s, which is 16 collections for a day of a version a second.

The command now sends its GETs without the SDK, as readers do. For ids in 500-560 of 100,100 versions, that took it from 6.5, 6.1 and 5.9 s to **3.8, 3.9 and 3.6 s**,
alternating on two cores that it shared only with the store. The list was generated again, with ids below 65,536.

## Which load named the id

A hot list combines hundreds of loads in a version, and recorded only their net effect. That names no load, hides a removal that an addition followed, and hides a superseded event, which is just what a complaint is about.
The same object now also holds each load's ids and source. That doubles its size and adds no request.

## What depends on the kept updates

| Dependent | Once the ids are gone |
| --- | --- |
| A removal checks the additions after its start | `version_expired` |
| A rollback applies the updates after its start again | `version_expired` |
| A late event or export reads the later events | `version_expired`. A search that passes 680 versions first tests the last collected record's greatest time, or it would read 90 days before it failed. |
| A repair recomputes an object | It finds no way, and asks for `--object`. |
| The guard after an addition, and load ids | Unaffected: they use the records, which stay. |
| An incremental backup | It keeps the ids that it has copied, and the marker. A restored store's collector deletes them again. |

All of them read ids through one method, for which a missing object was already an error. So the marker of the first kept version only selects the message, and can be a key of its own:
in the pointer, it would have competed with a hot list's swaps. The price is that such a refusal binds no other attempt. A stalled attempt that had checked those ids may still commit, which undoes nothing.

The backup test found ids that no sweep reached: the first load after a restore uploads them under a number that it then skips. The sweep now includes the first number of each gap.

Existing segments keep their updates because the retention is a named setting that only new pointers get. One path would have given it to an old segment: a repair replaced initial settings with the
default ones if they seemed equal. It now always keeps the copy.

## Clocks

The first design required both wall clocks, the store's and the processes'. But a store and its collector on one machine have one clock, so the collectors' monotonic log must confirm the time too.
Jobs that never run twice on one machine therefore expire nothing.

An update's age on the store's clock is that of its ids. Its record is written again eight versions later, which would have added eight weeks to a weekly list's retention.

Timers are in the collector's memory. It reads a pointer after each change, and 1,024 idle ones in each run. Timer keys in the store would let a new collector find every due segment at once, for a PUT
with each version of a temporary segment. Not built.

## Exact rules in 0.6.0

The details behind docs/id-history.md.

It lists, newest first, each load that named the id, whether or not that changed its membership, and each version that is no update.
`GET /v1/segments/NAME/history?id=7` on a writer, `--json` and Python's `get_id_history` give the same with `first_version`. A page's `limit` counts versions.

A combined version of an earlier release shows only its net effect, under the version's own load id.
Collections index the updates, so a look-up reads one page for 256 versions. Until then, as after an upgrade or a restore, it reads two objects for each version.

| Request | Result |
| --- | --- |
| A removal whose start version precedes a deleted addition, or a rollback whose start version precedes any deleted update | `version_expired`. Decide again, with a new start version. |
| An event or export that is older than a deleted event, and not older than the latest export | `version_expired`, for its whole request |
| `roost repair` from an object that is older than a deleted update | It asks for `--object`. So keep updates for longer than your oldest backup. |
