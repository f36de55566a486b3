# Finished pages exhausted the heap in an event loop's queue

Found by an independent model tester.

**Symptom.** 32 Java iterators of a cached segment over TLS made a 512 MiB reader exit with `OutOfMemoryError` after about 50 pages.

**Cause.** A scan released its heap when it ended. Its result, of up to 512 KiB, then waited in the event loop's task queue, and the scan threads were faster than the encryption.

**Fix.** The release is itself a task of that event loop, queued beside the reply's. So a page, split or count stays charged until the loop has caught up, and no new scan takes its heap before that.
[`PageWindow`](page-replies-reset-connection.md) covers the time in which a page waits for its client.

**Rejected.** Reserving each page's largest size when it is requested, as HTTP does, would refuse the read-ahead of a single iterator. Having each front end release the result would leak the budget wherever one path forgot it.

**Cost.** Up to three small event-loop tasks for each scan. **Test.** `ScanServiceTest.finishedPagesStayReservedUntilTheirReplyExecutorRuns`.
