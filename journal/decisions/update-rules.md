# Rules that keep an acknowledged addition

## Problem

On b4ced8b every version was exact, and yet five sequences lost an acknowledged unsubscribe. With two real writers and a
store of 20-80 ms, one run each:

| Sequence | b4ced8b | ff7f472 |
| --- | --- | --- |
| `publish-all` of an export that predates a stream of additions | Exit 0, all additions gone | Exit 4 |
| `remove(X)`, then `add(X)` 30 ms later, beside 20 additions a second | X absent in 6 of 20 pairs | 0 of 20, and no removal failed |
| A removal times out at a paused writer, the other acknowledges `add(X)`, the first resumes | X absent | X present |
| An addition is replayed with its load id after a rollback | The old version, nothing added | One new version, through both writers |

The fifth is a client's retry of a replacement, which took a newer base than its first attempt.

The common cause: a load's base was whatever was current when some process got to it. Nothing recorded what the caller knew.

## Start versions, and what a conflict means

The start version is that record. The harder question was when a client may report failure, since an attempt at a paused
writer can commit at any later time.

| Option | Why not, or why |
| --- | --- |
| Report every failure after an unanswered attempt as unknown | Safe, but a lost 409 then never resolves |
| Write a "failed" marker for the load id | The marker and the pointer are two keys, so a stalled swap can pass the check and still commit |
| Send the start version as the base | It waives the guard, and a removal starves beside a stream |
| Make a conflict a function of the committed history | Chosen: all attempts compute the same answer, so one conflict ends them all |

So losing a swap is no longer a conflict for a queued load. It moves to the new base and applies the rules again. For the same
reason a missing list of ids is `corrupt_data`: a stalled attempt may have read the list before it was lost. The limit
of 1,024 skipped versions can be a conflict, because versions only rise. `base=0` fits every tombstone, so its conflict
could end; with a start version it means that one tombstone only.

A removal also conflicts with a replacement or rollback after its start, because an export can carry a new opt-out too.
Rollbacks and deletions pass additions: they are explicit, and would otherwise never commit beside a stream.

The change set could not serve as an update's ids. It omits ids that were present, exists only for large objects, and is
collected. A note would put up to megabytes into the pointer eight times. The ids have their own key, uploaded beside the
object. A losing attempt leaves its list behind, and nothing collects lists yet.

## Searching the history

The guard needs the latest addition, a repeat needs the later rollbacks, and a list can have 86,400 versions a day.

| Option | Why not, or why |
| --- | --- |
| A field in the pointer | Records are positional, so b4ced8b could not read it |
| A flag under its own key | b4ced8b's additions would not set it, and deleting the key would disable the guard, which was the load index's fault |
| The computed state in each record's note | The first addition after the upgrade would wait for a scan of the whole history |
| Links that only promise "none in between" | Chosen: a publish computes them without a read, and only a search that needs old records scans them |

With 300 records without links, the first replacement reads about 300 records and the next fewer than 5.

## Replays

An addition that is applied again gets the stored id `ID~V`. Letting one id win twice was rejected: its key under `loads/` is
written without a condition, so a stalled publisher could put the older record back.

The load index's marker is no longer read for look-ups. The links say whether a segment ever had an addition, and if so the
blocks are read or built. New blocks also hold each version's own load id, which covers a deleted key under `loads/` for a day.

## Order in the writer

A load now joins its queue on the event loop, when its last byte arrives, and reads the store and parses while it waits.
That can deadlock: the first load waits for the only large memory permit, which a load behind it holds. So a load that must wait
for memory leaves the queue and joins again. That is safe for a removal too, whose start version is already fixed: it gets a conflict.

**Wrong guess: the race between two event loops is too short to matter.** After any stall that covers both requests it decides
their order: the fault test found one such pair, and a paused writer reordered 10 of 20. The writer now has one loop. Four concurrent TLS
uploads of 439 MB take 6.1, 5.9 and 6.2 s, against 5.2, 4.7 and 5.2 s on b4ced8b (alternating, 16 shared cores).

**Wrong guess: one loop is enough.** `fault-test --tls --duration 15m --rate 15000 --seed 920417` failed at 90d78b4, on 13 cores. Seven requests
reached a writer that had just restarted, 30-45 ms apart, on TLS connections that were already open. The seventh committed with the
first, ahead of the other five. The two removals of its ids got conflicts, so no addition was lost. Epoll lists sockets in the order in which
they became readable, and the end of its handshake had put the seventh there before the cold loop stalled.

A warm-up, or admission off the loop, would only shorten one kind of stall, so neither was built. `ArrivalSorter` instead takes each request's time from
the kernel (`tcpi_last_data_recv`, which Netty exposes, unlike `SO_TIMESTAMPING`). Sorting one iteration's requests would not do, because a long or
unaccepted request needs more iterations than a short one, and a fixed delay fails in a longer stall. So a request waits for an iteration that reads
nothing older. This costs one `getsockopt` for each read.

The reproduction starts a TLS writer on one core beside four busy loops, opens seven connections, and sends a removal on each, 30 ms apart.
In alternating starts, 90d78b4 reordered 13 of 15, and eb51b0c none of 15. The fault test then passed at e9e89c2, with seeds 920417 and 530453.

A review paused a real writer, and found two gaps:

- A TLS `close_notify` is data, so it moves its request's time (8 of 8). For an addition the later position is the safe one. A removal must be
  dropped, but that needed a FIN, which a client may delay until its `close_notify` is answered. Either now counts.
- A removal with over 1 MiB left in its socket was overtaken in 5 of 11 runs, and got a conflict; with 0.5 MB, in none of 13. Backpressure suspends
  its reads, so it does not hold the watermark. This stays: the load reads the store before its body, so holding it would let one slow load stop every segment.

Whether the caller has gone is asked of the event loop after the start version was read. A flag that the event loop sets
would race with the load's thread when a paused process resumes.

## Faults of the first version

- A rollback of a mistaken `allow_removals` load brought the additions back, but not the guard. An undone load no longer resets it.
- Without the marker's lower bound, the index read every old record, so one damaged record failed every load with a load id.
  It now counts as lost, and no block that covers it is stored.
- Repeating an undone freeze failed with `internal`.
- A Python removal that was repeated with the error's load id and base, as b4ced8b's manual said, got a new start version.
  Reporting the start version as that base was wrong too: the repeat then conflicted while the first attempt could still commit.
  A generated load id now contains its start version.
- **Wrong guess: only a running f3adcc0 publisher needs the catalog read between the swap and the record.** Deleting a version's
  record and restoring its pointer has the same effect, and one number was acknowledged twice. The read and its test are back.
- A repair from an older object undid additions like a rollback, but their replays added nothing. It now has a rollback's note.
- `publishIds(applyUpdate(...))` in the Java API was not recorded as an addition.
- A query load took its start version from an unverified pointer, as b4ced8b took its base. While the pointer was deleted that gave
  version 0, and a conflict after the repair. This failed the first 15-minute fault run of seed 920417.
  The first fix verified it without the catalog, and so took an abandoned first upload of f3adcc0 for damage.
- The first scan of an old history was slow and unbounded. The links read 64 records between barriers, while the index nested
  four fan-outs of 16, read the same records again, and delayed another segment's load by 25 s. They now share 256 permits and their
  results. One run each, at 20-80 ms on a shared machine; "after" is a whole `roost publish` command:

  | First load on a history of b4ced8b | Before | After |
  | --- | --- | --- |
  | A repeat of version 101 of 20,000 combined ones | 44.7 s | 9.2 s |
  | A replacement after 5,000 replacements | 17.9 s | 3.8 s; the next 1.8 s |
  | An addition after single additions | 38.8 s for 50,000 | 15.9 s for 20,000; the next 3.7 s |

One limit remains. If a client's read of the start version waits at a paused writer, `age_ms` recovers the version at the
call, but only as exactly as the publishers' clocks agree. With clocks skewed by 5 s to 30 days, one removal took out an id that was added
while its call was in progress. The alternative without clocks, a conflict after every slow read, would fail healthy removals:
the read takes up to 160 ms, and no threshold is provably shorter than an addition.

## Cost

`bin/roost bench-unsubscribe --seed 41`, alternating on an idle 32-core VM:

| | b4ced8b | ff7f472 |
| --- | --- | --- |
| Acknowledged, p50, s | 1.58, 1.42, 1.43, 1.40 | 1.37, 1.35, 1.39, 1.37 |
| On every reader, p99, s | 4.65, 4.21, 4.29, 3.71 | 4.66, 3.78, 3.69, 3.56 |
| Slowest removal, s | 2.37, 1.96, 1.88, 2.16 | 2.37, 2.00, 1.97, 1.94 |

That commit lacked the catalog read after the swap. With it and with one event loop (773bfe5, `--seed 42`), p50 was 1.44, 1.47
and 1.46 s against 1.50, 1.40 and 1.45 s, and p99 on every reader 3.69, 4.13 and 3.82 s against 4.07, 3.67 and 3.98 s.
An update costs one more PUT.

## Exact rules in 0.6.0

The details behind docs/loading.md and docs/storage.md.

A removal also conflicts when the check is too costly or impossible: after more than 1,024 versions, and after an
addition that had over 1,048,576 ids or that release 0.3.0 published.

A load id that a rollback undid is not applied again if it names an old base. An undone load with `--allow-removals` does not reset the guard.
An export's empty part passes the guard on empty input beside a part with ids and the same columns.
A query load is refused unless the store has the objects that the reader used, and gets the notes `query` and `source_versions`.
`--note` refuses the names that Roost writes, such as `rollback_of` and `roost.*`.
A writer that sees a closed connection drops a removal, rollback, deletion or policy change, but the caller cannot rely on that.

`--dry-run` reads the input, applies the guards and writes nothing. It prints how many ids would be added and
removed, with the smallest 20 of each, and exits with 4 if a guard would refuse the load. A conflict or a reused load id fails it as it
would the load, and a repeat shows no changes.

A page of the history with over 32 MiB of notes and combined load ids gets 400. Four such requests run at a time; beyond 48 requests or 32 MiB in all, they get 429.

### Publishing

1. Read the pointer and verify it. The start version is the base, unless the caller names one.
2. Look for an abort and apply the guards. For a new segment, create a pointer at version 0.
3. Upload the object for version base + 1 under the pointer's epoch. Meanwhile, archive the record that the new version
   will drop from the pointer, and store an update's ids.
4. CAS the pointer. This is the commit point.
5. Check that the catalog has no other object for that version, and write the version's record with `If-None-Match`.
6. Announce the version in the catalog head, then acknowledge.

Before its first conditional write, each publisher, collector, rebuild and repair sends a wrong `If-Match` and a wrong
`If-None-Match`. The first to use an endpoint also sends a right `If-Match`. If the store gets one wrong, the operation fails with `internal` and publishes nothing.

A failed CAS may have been applied, so the publisher reads the history and looks at the load id of version base + 1.
Each step is retried for 30 s.

It reports `conflict` only if another load holds that version, and `outcome_unknown` while it cannot tell.

A repeat with other content fails with `invalid_argument`. Content is compared by length, cardinality, key range and the root CRC32C,
which detects mistakes but not forgery. A rollback is compared by its target, an update by its `update` note (count and checksum of the added and the removed ids),
and a query load by its query, so their repeats work after the sources have been collected.

A repeat verifies the current object first. While that is missing or corrupt, as after a restore, it gets `outcome_unknown`.
A replacement or deletion of such an object gets `corrupt_data` if it holds additions, until its repair.

A rollback that passes updates after its start version S applies their recorded ids to its copy, and has the note `roost.reapplied_after=S`. Those updates do not count as undone.

### History links

The note `roost.links` has six version numbers: for the latest earlier addition, version that is no update, load with
`allow_removals`, rollback, deletion, and combined version without an addition (absent up to 0.5.0). No version between a link and its record is of that kind, and 0 means none. So the
guard, the rules of queued loads and the test for an undone load need few reads or none, however long the history is.

A record without the note, from a repair or an earlier release, links to its predecessor. The first search reads such records,
at most 256 at a time in a process, and the next version's links keep the result. 20,000 such versions delayed one load by 9-16 s
at 20-80 ms of store latency. For the guard, a lost or damaged record counts as an addition.
