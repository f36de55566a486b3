# `repair` skipped the last version of f3adcc0

The project's own earlier notes had it, in [pointer-damage.md](pointer-damage.md). With the pointer and the catalog deleted, a repair
republished version 1 over version 2, which f3adcc0 had acknowledged without a record.

## Cause and fix

One object without a record was taken for an abandoned upload. If the catalog cannot confirm that, and the latest record
has no links and so comes from f3adcc0 or b4ced8b, the repair now requires `--object`.

The first attempt required it after any record. `StorageSimulationTest` failed, and rightly: later releases write the record before
they acknowledge, so an upload in flight would have made ordinary repairs ask a needless question.

A pointer that is restored by one version, with the catalog lost, leaves exactly the keys and bytes of a publisher that was killed
after its upload. Readers cannot tell, and serve the earlier version. Collections used to delete the object. They now keep it until
the next publish, `verify` warns of it, and `repair --object` publishes it.

Neither rule covers a publisher of f3adcc0 that follows one of b050df6 or later, which no supported upgrade has.

## Tests

`PointerRepairerTest.lastVersionOfAnEarlierReleaseIsNotSkippedWithoutPointerAndCatalog` and
`lastVersionOfAnEarlierReleaseSurvivesARestoredPointerAndALostCatalog`.

## Cost

Abandoned uploads on top of a version of those two releases stay until the segment's next publish.
