# After store throttling, the checks of one 2 MiB block never ended

Found by an independent model tester.

**Symptom.** While the store throttled a segment with uneven pages, some checks got 500. Afterwards, checks of the same blocks got no reply, or "no fetch buffer is free".

**Cause.** A throttled miss reads all pages that start in its block. That can exceed the longest read by the last page's overhang, and `Prefetcher.extendMiss` dropped only one page, which might be a small one.
The fetcher threw on the range, after `SharedStoreReads` had listed the read. Nothing completed it, and every later miss of the block joined it.

**Fix.** The range is trimmed until it fits, and a shared read that throws at its start fails and is unlisted. As a second defence, [every check ends at its deadline](../decisions/request-deadlines.md).

**Rejected.** A timeout on shared reads would hide the next such bug for its whole length.

**Cost.** None. **Tests.** `RateLimitedReadTest.aMissOfABlocksLastPageStaysWithinTheLongestRead` and `PeerPageSourceTest.aStoreReadThatThrowsFailsAndIsNotShared`.
