# Lost store responses filled a writer's queue of additions

Found by an independent model tester, in the review of the [markers of additions](../decisions/load-start.md#repeats).

**Symptom.** At 300 additions a second without load ids, and 1% lost responses, 22-29% got 429. Without markers none did, with a p99 of 11-12 s.
With load ids, 5% did. The limit of 4,096 waiting additions is reached after 13.6 s.

**Cause.** Loads run in arrival order, so each lost response held the whole queue for 5 s: that of a marker, of the shared pointer read, of a
load id's look-up, or of one of a commit's 30 or so requests.

**Fix.** A writer sends its marker PUTs and all metadata reads of its loads again after 400 ms without a response (`HedgedReadStore`).

| Hedged | Runs of 60 s with a 429 | p99 |
| --- | --- | --- |
| Only the marker's PUT (11b557a) | 2 of 3, with 2% and 16% refused | 13-22 s |
| Also the reads before the queue (a failed attempt) | 1 of 3, with 6% refused | 8-17 s |
| Also the reads of a commit | 0 of 6 | 7-12 s |

Each row includes runs with and without load ids, on four cores and a store of 20-80 ms. Letting ready additions pass an unready one
was rejected, because their versions would contradict the promised order.

**Tests.** `RequestIntegrityTest.updateDoesNotWaitForALostResponse` and `additionDoesNotWaitForALostMarkerResponse`, and `HedgedReadStoreTest`.

**Cost.** Up to two more requests for a slow one, and at most 32 such reads and 32 such PUTs at a time. A commit's writes and its download of the base are not hedged,
so three losses among those of two consecutive commits still fill the queue at that rate.
e9af9326 later hedged small writes: `RequestIntegrityTest.updateDoesNotWaitForALostResponse`. `HedgedStoreTest.expectedFailureLargeWriteIsHedged` shows the remainder.
