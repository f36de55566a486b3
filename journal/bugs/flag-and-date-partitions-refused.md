# Partitions by a flag or by parts of a date were refused

Found by an independent model tester. [partition-by-id-column.md](partition-by-id-column.md) has the cause, the state of the fix and its tests.
