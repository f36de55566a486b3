# The replay after a restore kept a load that had been rolled back

Found by an independent model tester. [replay-repeats-copied-loads.md](replay-repeats-copied-loads.md) has the cause, the state of the fix and its tests.
