# One large batch can still move a replica (open)

Found by an independent model tester. [fetches-after-outage.md](fetches-after-outage.md) has the cause, the state of the fix and its tests.
