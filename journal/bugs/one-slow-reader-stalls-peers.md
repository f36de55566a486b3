# One reader whose data reads failed stalled its peers

**Found by** an independent model tester, in a review of [the longer fill timeout](stampede-on-slow-store.md), which caused it. The store
throttled one reader's data reads but answered its polls. Its two peers refused 121-126 of 210 batches of a new hot version.

**Cause.** Every fill waited for that reader's own store timeout, and callers did not remember the failure.

**Fix.** Once a fill has waited for 400 ms, `SlowPeerDetector` reads one byte of the object three times. If each read succeeds within
400 ms and the fill still waits, the peer is bypassed for 5 s. Its callers move to the next replica, not to the store, as they now do
when a first replica dies during a fill. No batch failed then, and at most 4 of 210 took over 2 s, with throttled and with lost reads.

I rejected a bypass without a probe, because a slow store would then get a second reader's requests. A store that lacks bandwidth
answers every probe quickly, so at first only one peer was bypassed at a time.

**Tests.** `SlowPeerDetectorTest` and `PeerPageSourceTest.callersThatLoseTheFirstReplicaShareItsSuccessorsRead`.

A second review showed that 400 ms for all three reads bypassed no peer at 150 ms of latency, so the limit applies to each.

**Two slow peers** then still failed checks. Now a further peer is bypassed once a check or batch has waited for 1 s, but never for a prefetch,
and a transfer follows any number of lost replicas. Five readers got batches of a new 2 MiB version for 12 s, while the data reads of its
first two replicas were throttled. Before, 4 of 45 batches passed a 5 s timeout, and the version was read 3 times. Afterwards none of 324 took
over 1.1 s, and it was read once. With three stalled replicas the slowest took 1.9 s. The test is `bypassesASecondSlowPeerForAQuery`.

**Cost.** A reader with slow fills sends one to three one-byte GETs a second. A store that lacks bandwidth can get a further reader's
requests for each second that a query waits. At 300 kB/s per connection, six readers read a new version 2.0 and 5.5 times, against 2.0 and 3.5 with one bypass.

**Later.** 1deeb879 deleted `SlowPeerDetector` and its tests. [A slow loader is now left after a fixed time](../decisions/restart-and-handover.md#who-reads-the-store).
