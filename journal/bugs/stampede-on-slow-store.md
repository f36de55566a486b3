# On a slow store, every reader read a new hot version itself

**Found by** the project's own earlier runs. An independent model tester reproduced it on b050df6: with data reads of 0.8 s, four
readers read a new 2 MiB version 4.9-5.9 times.

**Cause.** A reader waited only 600 ms for the first replica's read, and 250 ms for the rest of a check's range, whatever the store's latency.

**Fix.** Every fill from the first replica, except a scan's, waits for 6 s, which outlasts that reader's own store timeout. Pings still end the wait
for a dead or paused peer after about 100 ms. Two further changes keep the longer wait harmless:

- A peer whose catalog polls have failed for 1.9 s refuses the fills that wait for its reads, so the callers use their own access.
- Waiting fills hold buffers for longer. A prefetch that got none used to read the store, and is now repeated later.

| New version | Delay | Read from the store |
| --- | ---: | --- |
| 2 MiB | 0.8 s | 1.92 and 1.94 times, all by one reader |
| 2 MiB | None | Once |
| 32 MiB | 1.5 s | 1.10 times |

The second read comes from checks, which miss once the switch is due and do not wait for a prefetch. I kept that: a prefetch may
queue for 3 s, and the factor does not grow with the fleet.

**Tests.** `PeerFillTest.aReaderWaitsForThePeerThatReadsASlowStore`, `PeerFillsTest` and
`PeerPageSourceTest.aPrefetchWithoutABufferDoesNotBypassTheFirstReplica`.

**Cost.** A miss waits up to 2 s instead of 0.6 s for a first replica that has just lost the store, and 3 s if only its data
reads hang. Once the store fails that replica's read, each caller still tries it too.
