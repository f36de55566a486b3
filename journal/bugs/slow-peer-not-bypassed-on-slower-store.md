# A slow peer was not bypassed at 150 ms of store latency

An independent model tester found it while reviewing another fix. [one-slow-reader-stalls-peers.md](one-slow-reader-stalls-peers.md) has the cause and the fix.

**Later.** 1deeb879 deleted `SlowPeerDetector` and its tests. [A slow loader is now left after a fixed time](../decisions/restart-and-handover.md#who-reads-the-store).
