# Two lost responses failed a check of a minimum version

**Found by** an independent model tester. With 5% of store responses lost, 0.44% and 0.58% of 3,600 checks of a
just-acknowledged `name@>=N` got `store_unavailable`.

**Cause.** A pointer or history read has a timeout of 1 s and 1.5 s of retries, so two lost responses failed it. The
resolver then failed its waiters, although a poll had usually delivered the version.

**Fix.** After such a failure a request resolves once more: from the catalog if that suffices, and otherwise with a new
shared read. In an outage it is refused without that read.

**Test.** `VersionResolverTest.minimumVersionResolvesAfterAFailedRead`.

**Cost.** If only pointer or history reads fail, a refusal takes twice as long. One lost response still delays a check by 1 s.
