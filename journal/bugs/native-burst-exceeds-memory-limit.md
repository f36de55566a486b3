# A burst of native allocations passed the memory limit

**Found by** the project's own measurements. No overrun has been seen without an injected allocation.

**Cause.** The [monitor](../decisions/memory-monitor.md) only set a limit, which the cache thread applied before its next task. While that thread was stalled,
native code could use up the margin of 24 MiB.

**Fix.** The sampler calls `PageArena.releaseMemory` itself. Every change of the arena holds its monitor, so no compaction copies from a
released region. The released pages lose their locations at once, and the cache thread evicts them later. A cached page can therefore vanish within
a task. `CacheController` and `BatchLoad` would have answered "not a member" for it, and now read it again.

An agent held the cache's lock in a full 512 MiB reader and allocated 120 MiB in about 0.4 s, while four clients verified batches. The peak was 591 MiB
before, and 488 MiB afterwards, as without the stall. No answer was wrong.

**Tests.** `MemoryMonitorTest.keepsTheLimitWhileTheCacheThreadIsStalled`, `SegmentCacheTest.aPageThatIsReleasedDuringATaskIsReadAgain` and
`PageArenaTest.aReleaseDuringWritesAndCompactionsCorruptsNoPage`.

**Cost.** One uncontended lock for each added or removed page. Probes take none.

**Remainder.** No sampler gives a strict bound, since it may get no CPU time while another thread allocates. Only Linux has a monitor.
