# An id partition above a date loaded the wrong column

Found by an independent model tester. [partition-by-id-column.md](partition-by-id-column.md) has the cause, the state of the fix and its tests.
