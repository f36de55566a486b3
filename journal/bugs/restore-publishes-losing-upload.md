# The restore procedure published a losing upload

An independent model tester found it while reviewing the [repair of live backups](live-copy-cannot-be-verified-or-repaired.md). The manual said to pass the first
key that `repair` lists. That was the upload of a load that had got `conflict`, so an unsubscribe from before the backup was lost.

## Cause and fix

Candidates were sorted by version alone. Objects that a record names now come first. Objects without a record and losing uploads follow, each with a label.

## Test

`PointerRepairerTest.listsPublishedObjectsBeforeOtherUploads`.

## Cost

One read for each listed candidate.
