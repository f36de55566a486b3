# Missed change sets exhausted the heap after an outage

Found by an independent model tester.

**Symptom.** A 512 MiB reader that had missed 16 updates of each of 26 segments exited with `OutOfMemoryError` two seconds after it regained the store.

**Cause.** A change set names its base, so skipped versions are found backward and applied forward. Each segment held up to 16 change sets and directories meanwhile, all segments at once, and no budget counted them.

**Fix.** Before its first read, a derivation reserves the most that its versions can take: their number times the largest change set for the object's length, plus the directory. Derivations share a fifth of the index's budget, and a larger one runs alone.
The others wait in order, with one entry for each segment that holds only its newest version. The reservations are charged to [the heap's budget](../decisions/heap-budget.md).

**Rejected.** Skipping the derivations that do not fit would reload their segments from the store, just when the whole fleet does so. Reserving one version at a time can deadlock, with each segment holding half of its chain.

**Cost.** A backlog is derived a few segments at a time. A check of a version that still waits reads its page from the store.

**Test.** `VersionDeriverTest.aBacklogOfManySegmentsIsDerivedWithinItsHeapShare`.
