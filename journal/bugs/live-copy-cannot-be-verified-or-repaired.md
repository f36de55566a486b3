# A backup that was taken during additions could not be repaired

An independent model tester found it. `verify` reported one load id and hid the missing current object, `repair` printed `intact`, and
after a rollback `verify` and `history` still failed.

## Cause

A copy misses each key that appears behind its position, so objects, records, load keys and the pointer end at different
versions. `verify` stopped at a segment's first error, and `repair` looked only at the pointer and its latest records.

## Fix

Both commands now check the current object's bytes and the whole history, through `HistoryAudit`.

| State | Repair |
| --- | --- |
| The current object is missing or corrupt | Asks for `--object`, and records it as a rollback |
| A record or its load key is missing or corrupt | Writes it from the other |
| Both are | Writes a lost record |
| A record is beyond the pointer, even after a gap | Treats the pointer as damaged, and skips those numbers |

A lost record may have been a rollback. Unless a later record's links rule that out, it counts as one to version 0, so that
a replayed addition applies again. `verify` also finds a segment of which the copy has only history keys.

The first design also read every load key to find those beyond the pointer. That became too slow once each combined addition had a key,
and look-ups now ignore such keys anyway. Deleting them would race with a publisher that writes the same key. Selecting the newest object automatically was rejected, because the missing one may still be restorable.

## Tests

`BackupRestoreTest` copies a store key by key during additions and rollbacks, in ascending, descending and random order. It follows the
manual, replays every addition and compares the ids. CI runs 15 seeds of each order; 300 of each passed with `-Dbackup.seedCount=300`.
`PointerRepairerTest` and `StoreInspectorTest` have the single faults.

## Cost

`repair` downloads the current object and reads two keys for each version of the history, 128 at a time. `verify` also lists the history.
If a record is missing, `repair` reads every load key of the segment. After a restore, an addition may be applied a second time and another repeat may get `conflict`.
