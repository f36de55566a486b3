# A replay applied a removal again, but not the later addition

An independent model tester found it while reviewing the [repair of live backups](live-copy-cannot-be-verified-or-repaired.md). The backup lacked the
record of a removal of id 7, but had that of its later addition. An ordered replay was acknowledged throughout, and left id 7 out.

## Cause and fix

A replay is correct only if the loads that count as applied are a prefix of the history. A lost record forgets a load id in the middle.
If the current version derives from such a record through a later load, `repair` now publishes the current ids again with `rollback_of=0`.
Every replayed addition then applies, and any other recorded load gets `conflict`.

The version before the gap would be a more precise parent, but the lost version may have been a rollback. The condition is read from the
stored history, so a repeat of an interrupted repair completes it. A deleted segment is left as it is, so a replay of a forgotten replacement creates it again.

## Test

`PointerRepairerTest.replayAcrossAGapInTheHistoryAppliesTheLaterLoadsToo`.

## Cost

One more version. Any earlier addition that is redelivered afterwards applies once more, even if its id has been removed since.
