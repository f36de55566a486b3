# Counts of many ranges exhausted the heap while they waited for their versions

Found by an independent model tester.

**Symptom.** One connection pipelined native counts of 65,536 ranges of `audience@latest` while pointer reads were slow, and the reader exited with `OutOfMemoryError`.

**Cause.** The ranges became objects of 1.8 MB in all. They were charged only after the versions were resolved, and then for at most 512 KB.

**Fix.** The decoded list is a view of an `int` array, 8 bytes a range. `ScanRunner` charges that with the rest of the request, before any wait, for parts too.

**Rejected.** Charging the objects would let one such count take all of `pending_scans`.

**Cost.** Each access to a range allocates a short-lived object. It was not timed.

**Test.** `WaitingRequestTest.countsAreChargedForTheirRangesWhileTheyWaitForVersions`.
