# An unreadable `guard/origin` stops the commands that change a store (open)

**Found** by an independent model tester, in the review of b07fb211, on MinIO with a damaged disk block.

**How it shows.** MinIO answers 503 for that key. `roost cancel` and `roost policy` fail after 30 s with `store_unavailable`, which names the key. `gc`, `backup` and `repair` already did. Nothing is lost.

**Cause.** These commands [check each new connection](bound-load-mixed-connections.md) by reading that key, and `StorePin.checkOrigin` passes on the failure of the read.

**Not attempted.** A connection could be told by the probe key instead, as `checkConnection` does in the other direction. The restore guard reads the key too, so it needs a rule of its own.

**Test.** `StorePinTest.expectedFailureAnUnreadableOriginKeyStopsNoCommand`.
