# Three limits that stay

I reviewed these for a fix in code, and built none. The arguments follow.

## A default start with two wrong clocks

A process that has not observed a segment learns of a version only after its load has arrived. If the version's wall time and the store's clock both say that it is older than the load, the process sees
the same bytes whether that is true or both are wrong. Distrusting every version that is young on the store's clock does not help, because the jump is what makes it look old.
Distrusting all of them refuses every command without a start version. Loads with a load id that can drop added ids [now name their start](../bugs/repeat-starts-later.md), and no longer depend on this.

## Update ids that go early

If the publisher's and the store's clocks were both behind by more than the retention, and no collection ran meanwhile, the update's keys equal those of one that really is that old.
Only a record that the version did not exist at a later time tells them apart, which means a write for each segment and collection.
Counting from a collector's first sight instead needs fewer writes, but delays erasure whenever collections were missing, and [restarts it at every restore](../bugs/restore-revives-erased-update-ids.md).
So a fix is possible, at the price of a write rate or of another promise. No membership depends on it.
`LifetimeTest.expectedFailureTwoClocksThatWereBehindAtThePublicationKeepTheUpdate` remains.

## A retention that is extended during a delete

The collector reads the policy immediately before each DELETE. The store has no request that deletes one key on a condition of another, and a sent request cannot be recalled.
A compare-and-swap that announces the deletion would only let the policy change report that the version is gone; it could not keep it. The result equals that of a delete a moment earlier, when the version had already expired.
