# `repair` skipped the last version of f3adcc0

The project's own earlier notes had it, in [pointer-damage.md](../decisions/pointer-damage.md). With the pointer and the catalog deleted, a repair
republished version 1 over version 2, which f3adcc0 had acknowledged without a record.

## Cause and fix

One object without a record was taken for an abandoned upload. If the catalog cannot confirm that, and the latest record
has no links and so comes from f3adcc0 or b4ced8b, the repair now requires `--object`.

The first attempt required it after any record. `StorageSimulationTest` failed, and rightly: later releases write the record before
they acknowledge, so an upload in flight would have made ordinary repairs ask a needless question.

A pointer that is restored by one version, with the catalog lost, leaves exactly the keys and bytes of a publisher that was killed
after its upload. Readers used to serve the earlier version, and collections deleted the object. If the pointer's own version has no record either,
as always with f3adcc0, that state now counts as damage until `repair --object` decides it. With a complete catalog it is no damage, and
`rebuild-catalog` writes the missing records before it drops that catalog.

One case remained: the pointer's version has a record from b4ced8b, and f3adcc0 published after that. Every upload that b4ced8b abandoned
looks the same and is kept, so refusing all would fail healthy segments at each rebuild. The record of such a version now counts only together with a marker, which
a collection, publish or rebuild writes once it has verified the pointer. Until then the state counts as damage without a catalog.

If an earlier release has already rebuilt the catalog from the restored pointer, collections keep the object until the next publish, `verify` warns of it, and
`repair --object` publishes it.

No rule covers a publisher of f3adcc0 that follows one of b050df6 or later, which no supported upgrade has.

## Tests

`PointerRepairerTest.unrecordedSuccessorOfARecordedVersionIsNotSkipped`, `lastVersionOfAnEarlierReleaseIsNotSkippedWithoutPointerAndCatalog`, `restoredPointerOfAnEarlierReleaseIsNotServedAfterALossOfTheCatalog`,
`lastVersionOfAnEarlierReleaseSurvivesARestoredPointerAndALostCatalog` and `lastVersionOfAnEarlierReleaseSurvivesARestoredPointerAndThatReleasesRebuild`.

## Cost

Abandoned uploads on top of a version of those two releases stay until the segment's next publish. If the catalog is lost before the first collection after an upgrade
from f3adcc0 or b4ced8b, a segment with such an upload needs a repair. Verifying the pointer of such a version takes one more GET, and `rebuild-catalog` lists `data/` once more.
