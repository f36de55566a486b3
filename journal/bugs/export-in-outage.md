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

**A rule that was loosened after a failure.** One of three runs on 4 busy cores reported 23 late answers, up to 4.3 s into
an outage, during a batch flood. The five examples were Java checks with a timeout of 5 s that were recorded after 10 s,
which points to a delay in the test's own process, where the flood runs. Exempting every flood was reverted, because an
independent model tester found it too weak. The trace instead records the test process's own stalls of over 250 ms, which exempt a late receipt.
It also records when a broken RESP connection last worked, which bounds the faults that can explain it.

**Tests.** `SlowClientTest.exportProducesNoDataDuringAStoreOutage`, and `checksTheReceiptOfAnAnswerInAnOutage` and
`acceptsADisconnectionOnlyWithAFault` in `TraceCheckerTest`.

**Cost.** An export from cached pages no longer survives an outage of over 12 s. Bytes in the kernel's socket buffers
still arrive.
