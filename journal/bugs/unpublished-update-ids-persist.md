# The ids of an update that never committed were never erased

An independent model tester let an addition upload its ids and then lose to a deletion, or be cancelled. The ids outlasted the update retention for good.
`UpdateExpirer` skipped segments whose short history had no update, never looked at the next version's number, and never returned to a number that it had passed.

It now lists the prefix for those segments too, deletes late uploads that it finds in the first page, and expires the ids of attempts at the next version.
Such an attempt may still be running, so the collector first raises the pointer's epoch; the attempt then uploads again.
Raising `first-kept-version` instead would have reported the version that later takes the number as expired.

The cost is one LIST when a collector visits a segment without updates. A late upload that sorts behind a page of kept ids waits until those expire.

Tests, in `LifetimeTest`: `theIdsOfAnUpdateThatNeverCommitsExpire`, `aStalledUpdateWhoseIdsHaveExpiredUploadsThemAgain` and `idsThatArriveAfterTheirVersionsHaveExpiredAreDeleted`.
