# Combined load ids expired before their keys existed

An independent model tester ran a writer with `--gc-interval 7d`, passed 4,096 versions and 25 hours, and redelivered 32 old additions. All committed again.
`LoadIndex.isExpired` kept a block only if a recorded range of load keys ended before it. Without any range it dropped the block, and so did a late first collection that had not reached version 0.

A block now expires only if the range covers every version from 0 to its end, because all earlier blocks go with it.

The exception had been made to bound memory during a backlog, and that is the cost: without collections the index keeps growing, by the recorded 216 MB a day at 300 additions a second.
I did not measure that again. `RoostCollectionStale` reports missing collections.

Tests: `UpdateBatchTest.aNewProcessFindsCombinedLoadIdsFor24HoursWithFewReads` and `aLateFirstCollectionExpiresNoBlockBeforeItsLoadKeysExist`.
