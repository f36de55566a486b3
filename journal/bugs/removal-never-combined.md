# A writer never combined a removal with additions

Found by an independent model tester: in a recorded run, none of 119 removals shared a version.

**Cause.** The fix of [lost annotations](combined-additions-lost-annotations.md) required equal notes, and a writer adds the note `mode=add` or `mode=remove`.

**Fix.** That note is not compared. The version has the removal's, as in b050df6.

**Test.** `UpdateBatchTest.aWritersRemovalSharesAVersionWithItsAdditions`.

**Cost.** None.
