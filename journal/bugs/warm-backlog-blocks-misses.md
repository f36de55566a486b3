# `warm` requests blocked every miss, also after their clients had left

Found by an independent model tester.

**Symptom.** After 1,000 senders had announced one segment of 2 billion ids for 15 s, uncached checks of another segment got no reply in 45 s.

**Cause.** Each request put two tasks on the cache thread, which visit every page of its operands. That queue has no bound, misses wait in it, and a disconnection removed nothing from it.

**Fix.** `CacheWarmer` has its own queue, keyed by target and limited to 4,096. All requests for a target share its next visit, and only one visit at a time is in the cache thread's queue, so a miss waits for at most one at each step.
Cancelling a request now removes its measurements, ends its polling and cancels its peer calls. Its announcement stays, since that costs one entry at most.

**Rejected.** A limit on concurrent requests would refuse senders that follow the manual, although their work is identical.

**Cost.** A flood of `warm` requests can still keep the cache thread busy, between the misses.

**Tests.** `CacheWarmerTest.aBacklogOfRequestsTakesOneTaskOfTheCacheThread` and `refusesTargetsBeyondTheQueueLimitUntilTheirRequestIsCancelled`.
