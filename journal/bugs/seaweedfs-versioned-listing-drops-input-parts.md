# Deleted keys hid parts from a listing on SeaweedFS

Found by an independent model tester, in 0.6.0.

**Symptom.** After three overwrites of a 400-part export in a versioned bucket, a load published 3,330 of 4,000 ids, with exit code 0.

**Cause.** SeaweedFS 4.18 reads two more entries of a directory than the page has room for. Delete markers count among them, and then it takes the directory for finished. Roost believed `IsTruncated=false`.

**Fix.** `Listing` confirms the end with a request after the last key. My first plan stopped there, but SeaweedFS's source shows two more gaps: it continues with the next directory, which leaves a hole
inside a page, and no request passes over 1,002 adjacent markers. So an input in a versioned SeaweedFS bucket is also listed with `ListObjectVersions`, one directory at a time, and the results are united.

**What remains.** Roost's own bucket on SeaweedFS must be unversioned, since listing its versions would read every old pointer. `roost check-store` now fails on a store whose listing stops at deleted keys.
Without versioning, directories that became empty seconds ago count in the same way, and can leave a hole inside a page.

**Tests.** `ListingTest.confirmsTheEndAndDropsRepeatedKeys`, `listsTheVersionsOfEachDirectoryOnSeaweedfs` and `StoreCheckerTest.reportsAStoreWhoseListingEndsAtDeletedKeys`.

**Cost.** One LIST more for each listing that has keys, and another for each `s3://` input. `check-store` writes and deletes 1,040 more keys.
