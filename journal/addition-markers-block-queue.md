# Lost store responses fill a writer's queue of additions (partly fixed)

Found by an independent model tester, in the review of the [markers of additions](load-start.md#repeats).

**Symptom.** At 300 additions a second without load ids, and 1% lost responses, 22-29% got 429. Without markers none did, with a p99 of 11-12 s.
With load ids, 5% did.

**Cause.** A batch ends at the first addition that is not ready, and each lost response holds one for 5 s.

**Fix.** The marker's PUT is hedged after 400 ms (`RequestIntegrityTest.additionDoesNotWaitForALostMarkerResponse`). Three of six runs then refused none,
and the others 8-13%.

**Not attempted.** The pointer read and the look-up of a load id are not hedged, and may explain the rest. No test shows that remainder.

**Cost.** Up to two more PUTs for a slow marker.
