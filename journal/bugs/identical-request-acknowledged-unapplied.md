# An identical request was acknowledged and not applied

Found by an independent model tester, on ca33540.

**Symptom.** "Remove 7, add 7, remove 7" arrived 15 ms apart without load ids. All got 200, with versions 2, 3 and 2, and id 7 stayed.

**Cause.** The last request wrote its [marker](../decisions/load-start.md#repeats) first, and the first one committed under that load id. A request took any version of
its own load id for its own work.

**Fix.** A version that a request did not attempt itself must be current. Otherwise the outcome is unknown.

The tester also saw, by reading, that the earlier request took the later one's start version, and so could undo an addition. It now keeps the lower one.

**Tests.** `RequestIntegrityTest.requestWhoseLoadIdAnEarlierOneUsedIsNotAcknowledged` and `requestDoesNotTakeTheStartOfALaterIdenticalOne`.

**Cost.** A pointer read in that case.
