# On SeaweedFS, a credential for one prefix could load no input

An independent model tester found it before a release, while testing [the listing of versioned buckets](seaweedfs-versioned-listing-drops-input-parts.md). `GetBucketVersioning` needs a right on the whole bucket.

If it is denied, the prefix is listed by its versions too. Assuming an unversioned bucket was rejected, since that would drop parts again.

Test: `ListingTest.listsTheVersionsOfEachDirectoryOnSeaweedfs`.
