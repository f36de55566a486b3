# Cancelled checks and batches stayed attached to store reads

**Found by** an independent model tester, as a lead: after many cancellations a reader's heap passed 90%. It was reproduced
only in the unit test.

**Cause.** Cancelling a request returned its reservation at once, but a directory read kept its callbacks, and a batch's ids
behind them, until the read ended. So did a page read that another request awaited. With a slow store, callers
could attach any number of requests.

**Fix.** Cache maintenance removes ended waiters from both kinds of read every 100 ms. A directory read keeps its first
waiter, without a batch's ids, so that callers whose timeout is below the store's latency still fill the cache.

**Tests.** `sharedReadDoesNotRetainCancelledRequests` and `cancelledRequestsStillCacheASmallObject` in `BatchLoadTest`.

**Cost.** One pass over the waiters every 100 ms, not measured.
