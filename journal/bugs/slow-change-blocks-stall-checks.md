# Slow change blocks stalled every check of the new version

Found by an independent model tester.

**Symptom.** While the store did not answer the reads of one `.change-blocks` key, checks of the new version took 5.2 s, beyond the clients' timeout.

**Cause.** A miss of a version that is being derived waits for its change, so that it need not read the store. Only the index's read had a short timeout. The blocks, and the derivations of earlier versions, had none that suited a check.

**Fix.** The miss itself waits at most seven maintenance ticks, whatever delays the change, and then reads its page like any other. The derivation continues.

**Rejected.** A short timeout on the blocks would abandon the whole derivation, and reload the segment, for one slow response. It would also miss the wait behind earlier versions.

**Cost.** A change that takes over 0.7 s costs the store one read for each page that is missed meanwhile.

**Test.** `VersionDeriverTest.aMissReadsTheStoreIfItsChangeIsSlow`.
