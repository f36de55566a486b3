# Backup and restore as commands

## Problem

A backup was a copy of every key by an S3 tool. Such a copy mixes keys of different times, so the manual's restore had six steps with a dozen branches,
and many entries of this journal repair one mixture each. A copy that outlasted the retention [lacked every object of a busy segment](../bugs/slow-backup-lacks-every-object.md).
The tool lacks one fact, which Roost has: a pointer names everything that a segment needs, and all of that is immutable.

## Design

A segment's copy is the state at one read of its pointer. The object is copied first, since only it can be collected; if it has been, the segment starts again.

| Decision | Chosen | Rejected, and why (by reasoning; only the chosen design was built) |
| --- | --- | --- |
| Layout | One blob for the object, and packs for the history | A mirror of the keys: a list with 300 additions a second gains 26 million keys a day, which each run would list and copy one by one |
| Load keys and the load index | Computed by the restore from the records | Copying them: they can describe versions after the pointer |
| What changed | The listed ETag of the pointer; records by version number; other history keys by ETag | Modification times, which need a margin for clocks |
| Completion | A compare-and-swap of one head | A manifest key that is created once: a stalled run can create it again after cleanup |
| Cleanup | Each blob's key has its run's number, and a run deletes only up to its own | Content-addressed keys alone: a stalled run deletes a blob that a later one has reused |
| The mark of an unfinished restore | In `guard/version-floor` | Its own key: one more read for each publish, and earlier releases would ignore it |
| A damaged segment | It keeps its previous copy, and the command exits with 1 | Failing the run, which leaves all other segments without a backup |

A start record after the pointer's version is left out, because it would fail that load's replay. Unknown directories of the history are copied as they are.

## Wrong guesses

- Cleanup first skipped an unreadable manifest, since nothing can be restored from it. `InterruptionTest` stalled a run at each request in turn, and found that its
  own manifest can be unreadable because two later runs have replaced it. It then deleted the blobs that those runs had kept. Now an unreadable manifest stops the cleanup.
- Refusing a restore's queries in `RespSession.executeCommand` looked complete. `RunningRestoreTest` got an answer through the pipelined fast path.
- Load ids alone do not make an overlapping replay safe. A review replayed a removal that had no load id, and then an addition that the backup held: the removal applied again, and the addition did not.

## Measurements

One run each, on real processes and a shared machine. The test store had 20-80 ms of latency and 40,000 small segments with 113 MB in all, so these times
measure requests and not bandwidth. A writer took 300 additions a second to three lists during the first two steps, and none failed. Each command had three or four cores.

| Step | Time | Result |
| --- | ---: | --- |
| First backup, to another bucket | 79 s | 144 MB |
| Second backup | 13 s | 3 segments and 8 MB: their objects, pointers and new history |
| Restore of the first, killed after 15 s and run again | 104 s more | A publish in between was refused |
| `verify` of the restored store, beside a starting reader | 242 s | No error or warning. A reader had all 4,103 additions that were acknowledged before the backup. |
| Backups to a directory without load, killed after 4, 14 and 22 s | | Each restore found no complete backup |
| The next backup there | 47 s | 95 MB, since it reused objects of the killed runs |

An earlier run took 184 s for the first backup, while the store, the writer and a build shared its three cores. Half of its additions failed, because the load generator
reused connections, and a writer closes each after one response.

Buckets that f3adcc0, b4ced8b, b050df6 and 0cd6bf2 wrote restored and verified, and a repeated addition kept its version. Large objects were tested for correctness, but not timed.

## Limits

[A later decision](durable-key-kinds.md) removed the shortcut by ETag, and verifies every reused blob.

Replaced versions' objects are not copied, so a rollback to one cannot be replayed. A later run checks earlier blobs only by their listed length.
A restore writes one key for each combined load id, so its time grows with a list's whole history.

## Exact rules in 0.6.0

The details behind docs/backup.md and docs/storage.md.

- It copies only what has changed, and what the location has lost. `--full` copies everything, which also replaces corrupt data there.
- It counts only once it has finished. The next run reuses the objects of an interrupted one. Of two concurrent runs, the earlier gets `conflict`.
- A damaged segment keeps its previous copy. The command then finishes the backup, names the segment and exits with 1.
- It keeps the latest 7 backups (`--keep N`) and deletes the data that only older ones need. So a location holds each segment's history
  and up to 7 of its objects. Only the history grows with time, as in the store.

A restore or its confirmation writes `guard/version-floor`: the Unix time in seconds times a million, plus 1, such as 1799506637000001. The next
version of every segment, old or new, gets that number. Its publisher first adds the *gap* before it to the pointer and the settings,
under a new epoch. If `roost repair --object` publishes that version and the restore left the segment damaged, the gap starts after the selected object's, or for `none` at 1.

`roost history` shows a gap as one `lost` version, and only that first number has a record. Pins and rollbacks that name a number
in a gap get `version_not_found`, and `@>=N` gets `version_expired` once a later version exists. For `@>=N` with an N from before the latest gap, a reader reads the pointer and the record of N once.
Releases before 0.5.0 fail with `internal` on a pointer that has a gap.
