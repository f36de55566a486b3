# Readers listed all retained versions again

Found by an independent model tester, in the review of an unreleased fix.

**Symptom.** Checks with `@>=N` took 16 s.

**Cause.** The fix for large pointers removed the note that makes the listing unnecessary.

**Fix.** That note stays. [large-pointers-exhaust-reader-heap.md](large-pointers-exhaust-reader-heap.md) has the design and its cost.

**Test.** `CompactMetadataStoreTest`.
