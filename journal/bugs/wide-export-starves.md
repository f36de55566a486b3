# Smaller scans starve an admitted wide export

Found by an independent model tester. 11b557a has it too.

**Symptom.** An export of 256 operands paused for 3 s on a 512 MiB reader, and then got no data for 40 s while six callers repeated a large count.

**Cause.** The resumed scan needs 6 of the 8 MiB of `running_scans`, and a queue held back other requests only for one that needs over seven eighths.

**Fix.** Once an admitted scan has waited for 2 s, large scans with a smaller reservation wait until it has started. Scans of up to 4 MiB still pass,
since the running ones can take minutes to end. The next such hold starts at least 2 s later, so that several wide exports cannot exclude all counts.

| Beside six callers of a large count | 9157ec8 | Now |
| --- | --- | --- |
| The export | No data for 40 s | Ends after 21-24 s |
| Large counts | Median 1.3 s, none refused | Median 2.0 s, none refused |
| Slowest check, small count and page | 0.09, 0.17 and 0.21 s | 0.18, 0.21 and 0.22 s, none refused |

**Tests.** `smallerLongRequestsDoNotStarveAnAdmittedScan`, `starvedScanBlocksOnlyLongRequestsUntilItLeaves` and
`longRequestsPassBetweenTwoStarvedScans` in `AdmissionQueueTest`. All fail without the fix.

**Cost.** New large scans get `overloaded` if the running ones outlast their 2 s. With store reads of 200-400 ms, 16 of 82 counts were refused, and no small scan.

**Remainder at that time.** The export still yields after 500 ms, so in that run it had sent only 6.5 of 16 MB after 74 s. Small scans that always overlap could still starve it.
Beside six callers of a cached small count it ended after 4 s.

**Later.** b56caad4 replaced the hold and its tests with a fair queue. `AdmissionQueueTest.smallerRequestsDoNotStarveALargeOne` covers the remainder.
