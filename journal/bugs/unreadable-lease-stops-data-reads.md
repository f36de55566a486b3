# 503s for the lease alone throttle a reader's data reads (open)

Found by an independent model tester, in 0.6.0.

**Symptom.** The store answered 503 only for `members/planner`, as MinIO does for [a damaged key](minio-bit-rot-blocks-planner.md). The planner's `roost_store_rate_limit` fell to 1-4, and 4-25% of five uncached checks a second got 429,
although the store accepted every data read. After the planner's restart, 60-90% of that reader's uncached checks failed.

**Cause.** `FetchScheduler.reserveRequests` passes every throttled response to `StoreReadQueue.recordReservedResponse`, without its key. That lowers the limit of the whole store and takes its tokens.
The lease's 2.5 reads a second, beside five polls, exceed the tolerated ninth of the responses, and fewer data reads only raise that share. By the code, a damaged pointer that `@latest` reads does the same.

**No fix was attempted yet.**

**The fix to try.** Pass the key, and apply the rule that data prefixes already have: while the store has no limit, only a prefix's first throttled response counts against it.
Throttled polls must still slow data reads, because cached checks depend on them (`StoreReadQueueTest.readersShareALimitWithoutStarvingPolls`).

**Test.** `StoreReadQueueTest.expectedFailureAThrottledLeaseFailsNoDataRead`, with the real queue in virtual time. `ThrottledFleet` stands in for `reserveRequests`, so a fix in the latter must be mirrored there.
