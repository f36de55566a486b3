# One reader whose data reads failed stalled its peers

**Found by** an independent model tester, in a review of [the longer fill timeout](stampede-on-slow-store.md), which caused it. The store
throttled one reader's data reads but answered its polls. Its two peers refused 121-126 of 210 batches of a new hot version.

**Cause.** Every fill waited for that reader's own store timeout, and callers did not remember the failure.

**Fix.** Once a fill has waited for 400 ms, `SlowPeerDetector` reads one byte of the object three times. If each read succeeds within
400 ms and the fill still waits, the peer is bypassed for 5 s. Its callers move to the next replica, not to the store, as they now do
when a first replica dies during a fill. No batch failed then, and at most 4 of 210 took over 2 s, with throttled and with lost reads.

I rejected a bypass without a probe, because a slow store would then get a second reader's requests. Only one peer is bypassed
at a time, because a store that lacks bandwidth answers every probe quickly.

**Tests.** `SlowPeerDetectorTest` and `PeerPageSourceTest.callersThatLoseTheFirstReplicaShareItsSuccessorsRead`.

A second review showed that 400 ms for all three reads bypassed no peer at 150 ms of latency, so the limit applies to each.
Two slow peers at once still fail checks; `SlowPeerDetectorTest` has that expected failure.

**Cost.** A reader with slow fills sends one to three one-byte GETs a second. With two such peers at once, fills from the second still
wait for 3-5 s.
