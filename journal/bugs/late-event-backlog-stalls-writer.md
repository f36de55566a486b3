# A backlog of late events stalled every load of a writer

Found by an independent model tester, on 932d20be.

**Symptom.** 3,000 requests, each 300 versions late, all failed, and so did an addition to another segment.

**Cause.** Each request searched alone with 128 reads in flight. They queued for the store connections that all loads share, and timed out.

**Fix.** Late updates of a segment queue, and one pass over the history serves all that wait. There is a queue for each factor of 8 in lateness, so a short search never waits for a long one.
All passes of a process share 128 reads. A damaged or expired version fails only the updates that need it, in the same pass: the old code searched again for each.

**Rejected.** A cache of decoded updates: twenty large ones exceed any affordable size, and each request would still walk every version. Refusing with 429 alone: the backlog would drain at a few requests a second.

**Tests.** `LateEventTest.concurrentLateUpdatesShareTheirReads` and `aDamagedUpdateFailsOnlyTheOlderUpdatesOfABatch`.

**Cost.** A late update may wait for one earlier pass of its queue.
