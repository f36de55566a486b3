# A failed PUT recreated an answered request's marker

Found by an independent model tester, on 11b557a.

**Symptom.** A marker's PUT failed at the writer and reached the store 8 s later. Adding an id, removing it and adding it again then ended in `outcome_unknown`.

**Cause.** [The earlier fix](hedged-marker-outlives-addition.md) covered only a PUT that returns late.

**Fix.** After a PUT with an unknown outcome, a received response also writes a tombstone for that marker. A request ignores a marker that has one.
A second deletion was rejected, because no time bounds the PUT.

**A regression.** An independent model tester showed that a request could replace the voided marker while its DELETE was in flight, and so lose its own.
A request that replaces a voided or expired marker now writes a secondary one too (`deletionOfAVoidedMarkerKeepsTheEvidenceOfItsSuccessor`).

**Test.** `RequestIntegrityTest.markerThatAFailedPutCreatesLateRefusesNoRequest`.

**Cost.** A PUT after such a failure, and a GET for each read of another request's marker.
