# 503s for the lease alone throttle a reader's data reads

Found by an independent model tester, in 0.6.0.

**Symptom.** The store answered 503 only for `members/planner`, as MinIO does for [a damaged key](minio-bit-rot-blocks-planner.md). The planner's `roost_store_rate_limit` fell to 1-4, and 4-25% of five uncached checks a second got 429,
although the store accepted every data read. After the planner's restart, 60-90% of that reader's uncached checks failed.

**Cause.** `FetchScheduler.reserveRequests` passes every throttled response to `StoreReadQueue.recordReservedResponse`, without its key. That lowers the limit of the whole store and takes its tokens.
The lease's 2.5 reads a second, beside five polls, exceed the tolerated ninth of the responses, and fewer data reads only raise that share. By the code, a damaged pointer that `@latest` reads does the same.

**Fix.** The queue gets the key, and counts only three consecutive throttled responses of one key; a limit starts at eight. Keys under `catalog/` always count, because every query depends on the polls.
A damaged lease is now [replaced](minio-bit-rot-blocks-planner.md) as well.

**A failed attempt.** I first remembered 1,024 keys. A store that throttled all pointers then looked like 300 damaged ones, and readers no longer yielded to a catalog rebuild
(`FallbackBudgetTest.yieldsTheStoresRequestRateToARebuildAndThenRecovers`). The queue now remembers the last four keys, so more than four that fail in turn count as throttling.

**Rejected.** The data reads' rule by prefix: `members/` and `pointers/` hold intact keys whose successes would restart the count.

**Test.** `StoreReadQueueTest.oneThrottledKeyFailsNoDataRead`, for the lease and a pointer, with the real queue in virtual time.
