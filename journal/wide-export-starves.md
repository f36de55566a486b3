# Smaller scans starve an admitted wide export (open)

Found by an independent model tester. 11b557a has it too.

**Symptom.** An export of 256 operands paused for 3 s on a 512 MiB reader, and then got no data for 40 s while six callers repeated a large count.

**Cause.** By reading: the resumed scan needs 6 of the 8 MiB of `running_scans`, and a queue holds back other requests only for one that needs over seven eighths.

**Not attempted.** Holding them back once such a scan has waited 2 s would end that. It would also refuse every new scan until the running ones end, which can take minutes.

**Test.** `AdmissionQueueTest.expectedFailureSmallerRequestsDoNotStarveAnAdmittedScan`.
