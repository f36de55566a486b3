# Missing settings were never rewritten

An independent model tester found it. Neither `verify` nor `gc` noticed a deleted `settings/NAME` of an idle segment, and a later repair lost the
grow-only policy.

## Cause and fix

The collector skipped a segment whose current version had a record, and `verify` ignored the settings. The collector now
lists `settings/`, and skips a segment only if it has itself verified the pointer with those ETags of pointer and settings.
`verify` warns.

Testing only that the key exists was rejected. An old copy of it, as a backup or a crashed policy change leaves, loses the policy too.

## Tests

`GarbageCollectorTest.rewritesMissingOrOldSettingsOfASettledSegment` and `StoreInspectorTest.warnsOfMissingSettings`.
`readsNoPointerOfASettledSegment` required the faulty shortcut, and became `readsThePointerOfASettledSegmentOnce`.

## Cost

A new collector makes four GETs for each idle segment instead of one. Every collection lists one more page per 1,000 segments.
