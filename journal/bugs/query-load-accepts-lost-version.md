# A query load accepted a minimum version that a restore had lost

Found by an independent model tester. [last-seen-hides-lost-version.md](last-seen-hides-lost-version.md) has the cause, the state of the fix and its tests.
