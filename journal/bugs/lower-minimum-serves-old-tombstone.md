# A second minimum version was answered from an old tombstone

Found by an independent model tester, in the review of [the check of both minimums](last-seen-hides-lost-version.md).

**Symptom.** A Java client with a last-seen version from before a restore published a deleted segment again. Its `@>=N` for that version got `segment_not_found` until the reader's next poll.

**Cause.** The reader resolved the lower minimum first, and the tombstone satisfied it.

**Fix.** It resolves the higher one first.

**Test.** `SkippedVersionTest.lowerMinimumIsNotResolvedAgainstATombstoneBeforeTheHigherOne`.
