# A slow load conflicted with an old version of f3adcc0

Found by an independent model tester, on ca33540.

**Symptom.** On a bucket of f3adcc0, `publish-all` failed 16 of 1,500 segments with `conflict`, although no other load ran.

**Cause.** After a slow first read, the store's clock must [confirm a version's age](../decisions/load-start.md). That age came from the version's record, which f3adcc0 did not write.

**Fix.** The pointer's age counts too.

**Test.** `LoadStartTest.newProcessReplacesAnOldVersionWhoseRecordIsMissing`.

**Cost.** Two more requests after a slow first read.
