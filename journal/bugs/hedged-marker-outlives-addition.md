# A late PUT recreated an addition's marker

Found by an independent model tester, in the review of the [hedged marker](../decisions/load-start.md#repeats).

**Symptom.** After a PUT that arrived 2 s late, adding an id, removing it and adding it again ended in `outcome_unknown`.

**Cause.** The slower of two hedged PUTs arrived after the marker's deletion.

**Fix.** A run that ends after the claim deletes the marker again, once the response has been received.

**Test.** `RequestIntegrityTest.additionDoesNotWaitForALostMarkerResponse`.

**Cost.** A GET for each late run.
