# One reader whose data reads failed made cold Java checks time out

**Found by** an independent model tester, on 11b557a. The store throttled or lost one of four readers' data reads, but answered its polls.
Of 1,000 checks of cold segments, 36-86 failed with `reader_unavailable` after 5 s.

**Cause.** That reader failed the check after 3 s. The client's retry reached a healthy reader, which forwarded it to the same replica for another 3 s.
Only fills used the [slow-peer detection](one-slow-reader-stalls-peers.md).

**Fix.** `SlowPeerDetector` also tracks forwarded checks of up to 64 ids. One that has waited 400 ms for a slow peer is hedged to the next reader,
or answered locally. None of 1,000 checks then failed, with either fault, and all took under 4 s.

I rejected leaving a slow peer out of the routing. Its cache still answers most checks, and in an overload every reader would load its peers' pages.

**Tests.** `PeerCallTest.checksAnIdLocallyOnceItsOnlyPeerIsFoundSlow` and `SlowPeerDetectorTest.reportsOnlyTheForwardedChecksThatWaitForASlowPeer`.

**Cost and limits.** A queue entry for each forwarded check. A wrong verdict costs a duplicate read, within the retry budget. A check that the client sends to the slow
reader still takes over 3 s.

**Still open.** Larger parts are not hedged, because they are slow on healthy peers too. An independent model tester saw 15-33% of cold batches of
65 or more ids fail, as on 11b557a. No fix has been attempted. `PeerCallTest.expectedFailureTracksALargePartForASlowPeer` shows the cause.

With two slow readers of four, 10-23% of cold single checks fail (33-50% on 11b557a). By reading, a check is hedged only once, and the hedge or the
client's retry can reach the second one. No fix has been attempted.
