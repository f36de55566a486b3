# An index block kept ids that had been erased

A lead of an independent model tester. It was reproduced with two collectors in a test, not with real processes.

**Symptom.** One collector read updates for a block of the id index, another erased them, and the first then stored its block. The ids stayed in it until the segment's next expiry, which can be a whole retention later.

**Cause.** The expiry deletes only the blocks that it lists.

**Fix.** After its write, the block's writer reads the marker of the first kept version, and deletes a block that starts before it. The expiry raises that marker before it lists, so one of the two sees the other.

**Remainder.** If the writer dies between those two requests, the block stays as before.

**Cost.** One GET for each block.

**Test.** `LifetimeTest.anIndexBlockThatIsWrittenAfterTheExpiryOfItsIdsIsErased`.
