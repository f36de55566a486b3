# A backup copied a pointer from before a policy change

Found by an independent model tester.

**Symptom.** A pointer was put back to a copy with the same version. The backup replaced its correct copy with it, so after a restore a grow-only list accepted removals and a cancelled load committed.

**Cause.** A pointer whose ETag the catalog knew was not verified. Policy changes and aborts are not announced, so that is exactly the old pointer's ETag.

**Fix.** Every pointer is compared with its settings. It is also compared with the previous copy's, which shows a lower revision even if the settings went back too, or another load under a copied version's number. The segment then keeps its copy until a restore is confirmed.

A repair that has lost both keys starts with a low revision. Its full abort filter identifies it, so it is accepted.

**Test.** `BackupSafetyTest.keepsThePolicyThatAnOldPointerLacks`.
