# One large batch can still move a replica

Found by an independent model tester. [fetches-after-outage.md](fetches-after-outage.md) has the cause, the fix and its tests.
