# A late DELETE removed a newer request's marker

Suspected by an independent model tester, and then reproduced on 9157ec8 with the test store's `LATE_APPLY`.

**Symptom.** The DELETE of an answered removal's marker failed, and ran 8 s later. It removed the marker of an identical removal, whose copy then erased a later addition.

**Cause.** The writer retried the DELETE, which freed the primary key while the first one was still in flight.

**Fix.** A failed DELETE of a primary marker is not retried. The writer voids the marker with [a tombstone](late-put-orphans-marker.md), so its successor writes a secondary marker too.

**Tests.** `RequestIntegrityTest.lateDeleteKeepsTheEvidenceOfTheNextRequest` and `markerWhoseDeleteFailedRefusesNoRequest`.

**Cost.** Such a marker and its tombstone stay for 15 minutes, or until an identical request replaces the marker.

**Open at that time.** A DELETE that outlasts a whole further identical request can remove the marker of the one after it (`expectedFailureLateDeleteKeepsTheEvidenceOfTheRequestAfterNext`).
By reading, so can one of two writers that delete the same marker. A secondary marker for every request would close both, at three more store requests each. It was not tried.

**Later.** 2b6f5856 [requires a load id or a start version](../decisions/write-preconditions.md). It deleted the markers, and these tests with them.
