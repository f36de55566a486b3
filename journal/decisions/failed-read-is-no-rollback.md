# A failed read is no rollback

## Problem

A replacement of an unreadable object got `rollback_of=0`, so that [replayed unsubscribes](../bugs/replayed-unsubscribes-lost-after-restore.md) applied again. If the object was intact and
only its reads were damaged, a redelivered addition then put a removed id back. Three entries made the test for corruption stricter, and
[the last](../bugs/disk-damage-blocks-replacement.md) showed that no test can separate a damaged disk from a damaged path.

## Options

| Option | Result |
| --- | --- |
| Mark the replacement, as before | An addition is applied twice if the object is intact |
| Do not mark it | Replayed additions are acknowledged but absent if the object is lost |
| Refuse it until a repair, if the object holds additions (chosen) | Neither. Other replacements no longer read their base at all. |

The refusal is cheap because the repair no longer needs the answer. It computes the version from an intact one and the recorded update ids, and writes the object
under its own key only if the checksum equals the record's. That is harmless if the object was intact, and keeps the version's number, tag and load ids.
A new version was rejected: it would need all the rules of `--object`.

A missing object can be the only evidence that its version was replaced, so it is not recomputed if an upload or mark suggests a successor.

`--object` is the explicit declaration of a loss, so it needs no proof from the store's checksum. A corrupt record without a copy is no longer replaced with a
`lost` one, which also undoes earlier loads; the operator deletes the key. The first version missed the second place that writes `lost` records, the rebuild of a damaged pointer from the latest eight. It refuses too now, unless `--object` is given.

## Which numbers a repair skips

After a restore, `repair --object` must refuse the numbers that the copy lacked, but not those that readers have served since. It guessed from the kind of damage, and was wrong for
[corrupt bytes in the copy](../bugs/truncated-backup-object-answers-minimum.md), for [a later deletion](../bugs/repair-skips-served-versions.md), and for a copy whose latest version is a tombstone or intact.
The missing fact is whether the restore left the segment damaged. The confirmation now verifies the store and records that in `guard/restore-audit`. Without the record, the repair skips the numbers.
The cost is one `verify` in `rebuild-catalog --restored`, during which the store can be used.

## Callers' text

A load with `source=repair` counted as a repair in three places, and a note could make a replacement pass for an update or a query load. `UserTextTest` has ten cases, which all failed.
Reserving the source, `update` and `query` would refuse ordinary text. So a repair's record is recognized by having no links, which every publisher writes, `update` is refused only in the form of a summary,
and a query load is recognized by the reserved `source_versions`.

## Remainder

Without a checksum in the store, `verify` can still report an intact object as corrupt. Nothing is undone unless the operator passes `--object`.
`TransitDamageTest` and `ObjectRecomputerTest` cover these cases.
