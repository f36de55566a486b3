# An export produced data in a store outage

**Found by** the project's own earlier notes. Five seconds into an outage, a reader refused checks but sent 61.9 MB more
of an export.

**Cause.** `ScanRunner` tested the store only when a scan ended. The chunks of a `members` page were not tested either.

**Fix.** `Exchange` tests the store on the event loop before it writes each chunk. Before the first chunk a failure is a
503. A stream that has begun sends nothing for up to 10 s, and then closes without its last chunk. Failing at once was
rejected: one late poll or clock jump would end a send of hours.

**The checker.** `QueryChecker` now reports an answer that arrives over 3 s into an outage, whenever its query began.
The third second is for delivery and parsing, which the trace cannot separate from the reader's time. It exempts answers
that a paused reader or a stalled proxy may have held, and pages that other readers served. A disconnection needs a
restart or a flood of that reader. A truncated export may also have a store fault, a pause, a clock jump or an expired
version.

**Tests.** `SlowClientTest.exportProducesNoDataDuringAStoreOutage`, and `checksTheReceiptOfAnAnswerInAnOutage` and
`acceptsADisconnectionOnlyWithAFault` in `TraceCheckerTest`.

**Cost.** An export from cached pages no longer survives an outage of over 12 s. Bytes in the kernel's socket buffers
still arrive.
