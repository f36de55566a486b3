# A damaged read of a marker let a resend erase a later addition

Found by an independent model tester, on 11b557a.

**Symptom.** With 20% of the reads under `requests/` damaged, a resent removal got 200 and erased an addition that had followed its original.

**Cause.** A [marker](../decisions/load-start.md#repeats) had no checksum. An invalid one was overwritten, and a changed digit of its start version went unnoticed.

**Fix.** The load id includes a CRC32C (`MarkerIds`), so writers of 11b557a still read it. A damaged marker is read up to eight times, and then fails the
request with `store_unavailable`. Only an expired one is overwritten.

**Tests.** `RequestIntegrityTest.damagedMarkerStillRefusesACopy` and `markerOfAnEarlierReleaseIsRecognized`.

**Cost.** A marker that is damaged in the store refuses identical requests without a load id for up to 15 minutes.
