# A query of a collected version was answered

**Found by** an independent model tester. A count or page of a collected version returned its exact result instead of
`version_expired`. So did a cached check.

**Cause.** Only a store read noticed the missing object. The count of a whole segment comes from its history record, and
other queries can use cached pages.

**Fix.** Before a query of a pinned version that is not the latest, `RetentionProbe` reads one byte of its object. A
success is valid for 2 s, and is renewed in the background after 1 s, so steady checks do not wait. Forwarded parts rely on
their coordinator, so a version switch delays no check. If the probe fails for another reason, a check is still answered,
exactly: a throttled store must not fail cached checks.

**Test.** `ScanRetentionTest.collectedVersionIsNotAnsweredFromItsRecordOrTheCache`.

**Cost.** One store request a second per reader and replaced version while it is queried. The first query after a pause
waits for it. Checks with `name@N` leave the allocation-free path; that was not measured.
