# Summary rows below a user named Max loaded as ids

Found by an independent model tester. [total-below-statistic-loads.md](total-below-statistic-loads.md) has the cause, the state of the fix and its tests.
