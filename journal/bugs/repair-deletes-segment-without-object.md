# `repair` deleted a segment whose object was missing

An independent model tester found it. With the pointer and the only object deleted, plain `roost repair` published a tombstone over a grow-only
list, and the segment stayed deleted after the object returned.

## Cause and fix

An empty listing was taken for a deleted and collected segment, although the latest record named an object. The repair
now fails, and only `--object none` deletes.

That tombstone also lacked `rollback_of`, so a replayed addition was acknowledged with its old version and not applied. It now has
`rollback_of=0`, which undoes every earlier load. So has the copy of an object that no record names: it may be a
losing upload, so its number says nothing about the loads that it contains.

## Tests

`PointerRepairerTest.publishesNoTombstoneForASegmentWhoseOnlyObjectIsMissing` and `anAdditionThatATombstoneOfARepairLostCanBeReplayed`.

## Cost

A segment that really was deleted, and whose tombstone has no record, needs `--object none`.
