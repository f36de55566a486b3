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

**Batches.** An independent model tester saw 15-33% of cold batches of 65 or more ids fail, as on 11b557a. Parts of up to 1,000 ids are now tracked too, if
they lie in up to 64 chunks or the object has up to 64 pages, which is the same bound on store reads. Of 80 batches of 65 and 1,000 ids, 11 failed on 9157ec8
and none now, with either fault. `PeerCallTest.tracksASmallPartThatNeedsFewReads` fails without the change.

Four healthy readers on three cores, with store reads of 200-400 ms, read cold segments 1.04-1.10 times, against 1.05-1.11 on 9157ec8. Once warm,
neither build failed a batch. While the readers had just started and lacked CPU, five pairs of runs failed 83, 363, 15, 26 and 73 batches,
against 198, 137, 0, 57 and 15. That spread is too wide to show or exclude a cost. A reviewer [measured duplicate reads](batch-hedges-repeat-store-reads.md).

**Open at that time.** Parts that may need more reads are not hedged. They are slow on healthy peers too, so hedges would repeat the reads of an overload.

With two slow readers of four, 10-23% of cold single checks fail (33-50% on 11b557a), and 13 of 80 did after the change above. By reading, the client's retry after 3 s
reaches the second slow reader, whose own probes fail, so it does not hedge. No fix was attempted: the client would have to hedge acknowledged checks or
retry on two readers at once, and both multiply the requests to a store that is slow for every reader.

## Later

1deeb879 deleted `SlowPeerDetector` in favour of deadlines and hedged fills. That is a regression for this fault: a check that is forwarded to a reader whose data reads hang takes about 5 s instead of 0.4-1 s.
[A flag in that reader's replies](../decisions/stalled-store-reads.md) has ended the regression.
It hedges batches of any size, and also in clients. `HedgedCallTest.reachesAHealthyReaderPastTwoWithStalledReads` and `PeerFillTest.repliesReportStalledReadsUntilOneEnds` replace the tests above.
