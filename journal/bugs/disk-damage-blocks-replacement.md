# A damaged disk block stops a replacement until its key is deleted

Found by an independent model tester, as a cost of [comparing the store's checksum](transit-damage-taken-for-corruption.md).

**Symptom.** After one bit of an addition's file in `roost store` was inverted, a replacement and a deletion failed with `store_unavailable`.

**Cause.** That store serves the block under its old ETag, which gives the same responses as permanent damage in transit.

**Why it stays.** Taking the object for corrupt lets a redelivered addition put a removed id back, if it is intact. Taking it for intact drops that addition, if it is not.
A rollback works, and so does deleting the key, as the error says.

**Failed attempt.** After a mismatch, the check read another key of the same directory, and blamed the disk if that one arrived intact. The tester's script passed.
But behind a proxy that damaged only the current object, as a cache can, the replacement marked an intact base as lost, and a redelivered addition put a removed id back.
That proxy and the damaged disk give the same response to every request that Roost sends, so no rule can separate them.

A third kind of version, after which repeats of earlier additions are refused, was not tried: it needs a new format, and a passing network fault would block those repeats for good.

**Tests.** `TransitDamageTest.objectThatIsDamagedOnDiskUnderItsOldChecksumIsReplaced` was an expected failure then. `replacementDuringDamageOfOneKeyInTransitUndoesNoAddition`
fails with the attempt.

[A later change](../decisions/failed-read-is-no-rollback.md) ended the losses described here, and replaced the `expectedFailure` tests.
