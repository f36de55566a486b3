# Streaming unsubscribes

## Problem

An opt-out list grows one id at a time, but every version is a whole object: 100 MB for 50 million ids. Four concurrent
`--add` loads gave three conflicts. Through the writer one producer starved the others for 38 s while each loser uploaded
100 MB, and one slow upload blocked a one-id addition for as long.

The goal: 300 additions a second from eight producers, each on every reader within 5 s at p99, through a writer's death,
with removals committing within 10 s. Readers defer a hot segment's new version by 1.3 to 1.7 s to warm it, so the
acknowledgement has about 3.5 s.

## Attempts

`bin/roost bench-unsubscribe` on 13 cores of a shared AMD EPYC VM: three readers, a store with 20-80 ms and 90 MB/s a
connection, a removal every 5 s, 30 measured seconds with one kill in the middle. No run lost an update.

| Design | Writers | On every reader, p50 / p99 | Slowest removal |
| --- | ---: | --- | --- |
| 1. Group commit and ticket lock; a removal has its own version | 2 | 4.85 / 14.33 s | 6.13 s |
| The same for 20 s without a kill, under JFR | 1 | 3.74 / 6.29 s | 3.52 s |
| 2. A removal shares a version; larger batches; download beside verification | 2 | 3.33 / 5.68 s | 3.57 s |
| The same | 1 | 3.30 / 10.73 s | 8.24 s |
| 3. Earlier failover, two fewer round trips, sticky producers: seed 2 | 2 | 3.09 / 5.60 s | 3.06 s |
| Seed 3 | 2 | 2.84 / 4.26 s | 1.84 s |
| Seed 4 | 2 | 2.83 / 4.11 s | 1.91 s |
| Seed 5 | 2 | 2.79 / 4.13 s | 1.88 s |
| Seed 6 | 2 | 2.88 / 4.17 s | 2.10 s |

The changes within a row were not measured separately. The writers' logs show these effects:

- **Wrong guess: removals are too rare to matter.** With two writers taking turns, the additions behind a removal waited
  for four versions instead of two. A removal and additions of other ids commute, so they now share a version.
- **The first batch limit was too small.** 65,536 characters held 1,337 UUIDs, so the backlog after the kill took
  several rounds. The limit is now 192 KiB, which any load's notes could already reach in UTF-8.
- **The interval between versions** with two writers fell from 0.9-1.2 s to about 0.8 s when the base was downloaded
  beside the pointer's verification, in 4 MiB ranges. It fell to about 0.65 s when the multipart upload was created
  beside the encoding, and the head was read beside its guard. Seed 2 had 1.0 s even before the kill; other jobs shared
  the machine's disk, but the cause was not established.
- **The gap after the kill** fell from 3.0 s to 1.7-1.9 s (seed 2: 2.7 s) when the survivor counted its timeout from its
  own commit, and not from its next ticket.
- **The benchmark changed in row 3.** Its producers used to return to the restarted writer at once, whose cold JVM took
  1.4 s a version. They now keep a writer until it fails, as the Python client does.
- **One writer cannot meet the goal through its own death.** Its restart left 8.5 s between two versions.

Not built: keeping the base in the writer helps only while one writer has all producers. Copying unchanged pages would
save part of the encoding, which already overlaps the upload. An update is now a view that recomputes only the changed
chunks, where it used to copy the whole base into a builder.

## Load ids at one record per version

A day has 26 million load ids, and a new writer must know them within a second or so.

| Option | Why not, or why |
| --- | --- |
| A key per load id | 26 million PUTs a day |
| The ids in each version's record only | A new process reads 86,400 records |
| Hash buckets that versions rewrite in rotation | Mutable objects need their own CAS protocol |
| Immutable blocks of hashes for 16, 256 and 4,096 versions | Chosen: one more object per 15 versions, and at most about 70 reads |

A block is a function of archived records, so it needs no protocol: anyone may rebuild it. The ids are in a note, so the
record format is still version 1 and old readers keep working. They are stored as text, not as hashes, because an audit
asks which version holds an unsubscribe. A removal keeps the version's own load id, which never expires: repeating an
old removal could resubscribe someone, while repeating an old addition cannot.

The index was tested on 4,400 versions, not on a day's 26 million ids.

## Fairness between processes

Rebasing alone lets a writer with a full queue win again and again, and every loser wastes an upload. A lease object
would need a release, and publishers may not delete. Forwarding to one leader would need addresses and tokens between
writers. A ticket lock whose "now serving" counter is the pointer's version needs neither: the commit is the release.
It is advisory, so P1 to P3 do not depend on it. After a timeout the waiter must move the counter back; otherwise it
stays one ahead of the pointer and every later holder waits for the dead one.

## The rules

Each attempt is the unchanged transaction on a fixed base, and only a conflict, which is proof of loss, starts another.
The storage simulation now runs batches whose load ids any process may repeat at any time; 2,500 seeds pass. It fails
within the default 200 seeds if the index finds nothing ("won twice") or if tombstones are ignored.

Reading the guard beside the head is safe because both orders were already in use: readers read the guard first, and
publishers the head. A guard that rejects the head is read again. The check of the catalog between the CAS and the
record stays serial, since it protects versions that f3adcc0 announced without a record.

## Slow clients

A load reserved memory as it parsed, so a stalled upload of over 20 million rows held the only large permit, and an
addition needed that permit for its base. Now a body is spooled before it is parsed, and bases have their own budget.
With all services on 2 cores, a one-id addition to a 100 MB list took 1.89 s alone and 1.84 s beside a 50-million-row
upload that had stalled before its last line. A second 50-million-row load also finished meanwhile. The cost is
temporary disk space, and parsing no longer overlaps the transfer.

## Freezing in the writer

`publish --from-query` asks a reader. The writer evaluates from the store instead, with the same chunk evaluator, so it
needs no reader address, read token or trust store, and cannot read a stale version.

## Exact rules in 0.6.0

The details behind docs/storage.md.

Additions that name no base, a writer's removals and rollbacks repeat the steps above until they win. They move to a newer base only after proof
that the earlier attempt can never commit. Before each attempt they check the versions since their start:
a load id that appears there is a repeat, and some versions fail the load.

One version can hold any mix of additions and removals. Each gets the conflict or guard result that it would get if they were published one by one.
The version has a generated load id, and its note `roost.combined_loads` has a line feed, the load id, a tab and the `update` summary for each, in order, up to 192 KiB.
Its recorded ids are their net effect. Up to release 0.5.0, a version's one removal gave it its load id and was not in that note.

A collection gives combined load ids their keys under `additions/`, 256 versions at a time, and records its progress in `keyed-versions`.
A second pass, 12 to 24 hours later, writes missing keys and extends `audited-versions`, which thus holds in any backup that took under 12 hours.
For recent ones, a look-up uses blocks of their hashes for aligned ranges of 16, 256 and
4,096 versions, and confirms a match in the version's record. Publishers build blocks that are missing, corrupt or lack their last version's record from the
history, and skip the look-up only if the links show that the segment never had an addition or a combined version. A block of 4,096 is ignored once its latest record is 25 hours old by both the local and the store's clock, unless `audited-versions` ends before it.
A publisher holds 8 bytes per load id of the other blocks: 216 MB at 300 additions a second.

Additions, rollbacks and everything in a writer's queue first take a ticket: the next unclaimed version number. The holder
waits until the pointer reaches the number before it. If the pointer stands still for twice the predecessor's last
publish time (0.5 to 15 s), the holder goes ahead. A process that has lost twice by outlasting its timeout extends it to twice its attempt's time, up to 50 s.
The lock only prevents starvation and wasted uploads; the pointer's
CAS still decides. A writer starts its next version from memory while the last is announced.

Writers forward updates of up to 1 MiB. The key `catalog/leaders/<store id>/<segment>` holds the address at which a client reached the leader, and with TLS the only certificate to trust.

### A stream with removals, before the hot-list pipeline

`bin/roost bench-unsubscribe --seed 43 --kills 0 --seconds 20 --removal-rate 50` sends 300 one-id additions and 50 removals a second to a 50-million-id list
through two writers. It needs 5 GB of disk. These runs had a 32-core AMD EPYC VM, and a store with 20-80 ms and 90 MB/s a connection. None had a conflict or lost an update.

| Run | Addition acknowledged, p99 | On all three readers, p50 / p99 | Removal, p99 |
| ---: | --- | --- | --- |
| 1 | 2.69 s | 3.10 / 4.16 s | 3.00 s |
| 2 | 2.80 s | 3.20 / 4.27 s | 3.09 s |
| 3 | 2.67 s | 3.14 / 4.12 s | 2.97 s |

Run two writers: the restart of a single one raised that p99 to about 11 s.
