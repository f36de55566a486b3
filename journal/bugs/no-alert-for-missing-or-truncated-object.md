# No alert fired for a missing or truncated object

**Found by** an independent model tester. Every check of the segment failed, and no counter of an alert rose.

**Cause.** Only a failed checksum counted as a corrupt read.

**Fix.** `FetchScheduler` also counts a range past the end of an object, and a missing object that a recent poll shows
as current. A collected version does not count. Queries of a missing current object still get `version_expired`.

**Test.** `ScanRetentionTest.missingOrTruncatedCurrentObjectCountsAsACorruptRead`.

**Cost.** None.
