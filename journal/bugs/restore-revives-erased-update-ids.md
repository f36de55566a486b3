# A restore brought back erased update ids

An independent model tester restored an incremental backup that was taken after an erasure, and `roost history --id` listed the erased removal again, for another whole retention. There were three causes:

- The backup skipped a segment whose pointer was unchanged, and so missed the raised `first-kept-version`. It now copies every changed marker.
- A restore wrote all ids of the older packs. It now omits those below the marker.
- The collector dated ids by their modification time, which a restore renews. It now deducts the age that they had then, by both clocks of their version's record.
  Using the record's time alone fails, because the clock log starts anew in a restored store.

A backup location itself keeps the ids until it is deleted. Records from before 0.5.0 have only one clock, and their retention still restarts.

Tests: `ErasureTest.noKeyTellsTheIdOfAnUpdate`, which found the second cause, and `LifetimeTest.idsThatARestoreHasDatedAnewExpireAtTheirOriginalTime`.
