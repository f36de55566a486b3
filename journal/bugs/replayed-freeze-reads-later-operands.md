# The replay after a restore froze later operands

Found by an independent model tester. [replay-repeats-copied-loads.md](replay-repeats-copied-loads.md) has the cause, the state of the fix and its tests.
