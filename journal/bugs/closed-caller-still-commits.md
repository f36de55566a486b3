# A load committed after its caller had left

Found by an independent model tester, on b050df6.

**Symptom.** While the store throttled, a rollback and a removal committed over 4 s after their callers had closed the connection.

**Cause.** The caller was checked once for each attempt, before the transfers.

**Fix.** The check also runs before each compare-and-swap. A dropped removal leaves its batch, whose additions continue. A swap that has
been sent cannot be recalled.

**Tests.** `RequestIntegrityTest.loadIsDroppedIfItsCallerLeavesDuringTheUpload`,
`LoadStartTest.removalWhoseCallerLeavesDuringTheUploadIsDroppedFromItsBatch`.

**Cost.** The batch uploads again. If one of its swaps was still unresolved, its additions get `outcome_unknown`.
