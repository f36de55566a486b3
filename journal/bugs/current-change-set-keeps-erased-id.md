# The current version's change set kept an erased id

An independent model tester found it on MinIO, in 0.6.0 too. A change set lists the removed ids, and was deleted only with the version that it leads to. On a quiet list the erased id therefore stayed readable after both retention times.
`ErasureTest` missed it, since its segments are too small for a change set.

The collector now also deletes a change set once no earlier version of its segment is left.

**Cost.** A disk cache that was stopped for longer than the retention reads a quiet segment's new version whole.

**Test.** `ChangeSetTest.theCurrentChangeSetIsKeptExactlyAsLongAsThePreviousVersion`. The test beside it expected the current change set to stay, which was the bug.
