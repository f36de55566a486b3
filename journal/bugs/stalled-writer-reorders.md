# A request overtook a large upload at a stalled writer

The project's own earlier notes recorded it as a limit. An independent model tester reproduced it on b050df6.

**Symptom.** A paused writer had the last 2.5 MB of an addition in its socket. It applied a later rollback first.

**Cause.** Reads of a body stop at 1 MiB, so the upload did not hold the watermark of `ArrivalSorter`.

**Fix.** While a request waits, the sorter reads each suspended upload that has received nothing newer. That needs only the event loop, so a
load that waits for the store stops no other segment, which was the objection in [update-rules.md](../decisions/update-rules.md).

**Tests.** `ArrivalOrderTest.requestDoesNotOvertakeAnUploadWhoseReadsAreSuspended`. `UpdateOrderChecker` no longer skips requests near a
pause.

**Cost.** Uploads may buffer 256 MiB together. Beyond that, a request can still overtake one.
