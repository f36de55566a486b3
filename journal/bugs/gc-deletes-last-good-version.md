# `gc` deleted the last readable version

An independent model tester found it. With the current object deleted, two collections exited with 0 and deleted version 1, so a rollback got
`version_expired`.

## Cause and fix

The planner expired replaced objects on the word of the pointer. The collector now verifies every byte of the current
object before it deletes any other object of the segment, and otherwise reports the segment and leaves it alone. With
nothing to delete, it reads the object's directory only if the listing lacks the object or shows another length.

Checking the listing alone was rejected: it misses a flipped bit, and on a busy segment the current object is usually newer
than the listing. The result is not cached, because the damage can come after an earlier check.

## Tests

`GarbageCollectorTest.keepsReplacedVersionsWhileTheCurrentObjectIsDamaged` (missing, truncated and corrupt) and
`reportsTheMissingObjectOfASettledSegment`.

## Cost

Each collection that deletes an object of a segment downloads its current object once, in about 64 MiB of memory. The time was not measured.
