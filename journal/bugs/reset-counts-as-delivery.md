# The reset of a caller that had timed out counted as a delivery

Found by an independent model tester. [partition-counts-as-delivery.md](partition-counts-as-delivery.md) has the cause, the state of the fix and its tests.
