# An admitted scan waits for 10 s and is then refused (open)

**Found by** a model's reading of the admission code. A unit test confirms it for `running_scans`; it was not reproduced with real processes.

**Symptom.** While seven large parts of other readers' counts run on a reader, its own count waits for 10 s instead of 2 s. It then
fails with `overloaded`, although its peers have counted their parts.

**Cause.** Admission reserves only `scan_requests`. Each local scan later queues for `running_scans`, and each of its passes for
`scan_windows`, with the priority and delay limit of a forwarded part.

**Not fixed.** None of these options was built.

- A limit of 2 s for a coordinator's own scans would refuse more requests whose work has begun.
- Without a limit, an overload would hold callers until their timeout of 5 minutes.
- Reserving both budgets at admission lets coordinators that hold them wait for each other's parts. Parts would need budgets of their
  own, as those of batches have, and a window's size is known only after the directories were read.

**Test.** `DistributedCountTest.expectedFailureBusyCoordinatorRefusesAfterTwoSecondsAndBeforeAnyWork`.
