# A scan of a collected version was answered

**Found by** an independent model tester. A count or page of a collected version returned its exact result instead of
`version_expired`.

**Cause.** Only a store read noticed the missing object. The count of a whole segment comes from its history record, and
other scans can use cached pages.

**Fix.** Before a scan of a pinned version that is not the latest, `RetentionProbe` reads one byte of its object. A
success is valid for 2 s. Forwarded parts rely on their coordinator. Checks do not wait for such a read,
because a store read would delay every check that a peer forwards during a version switch.

**Failed attempt.** ce9ab41 probed before checks too. A model tester's review showed that cached checks of a replaced version then waited for the
store: 63% were refused while data reads were throttled, and all while they were lost. That is worse than an exact answer, so it was reverted.

**Checks.** `RetentionMonitor` reads the cached replaced versions in the background, and the resolver refuses those that are missing. Evicting them would not
suffice, since readers refill from each other. Three readers answered pinned checks for 2.0 s after the object was deleted, and again 1.6 s after it was put back.
With all data reads lost, they answered every check. An exact answer remains possible until the next read; `ScanRetentionTest` has that expected failure.

**Tests.** `collectedVersionIsNotAnsweredFromItsRecordOrTheCache` and `cachedCheckOfACollectedVersionIsRefusedAfterABackgroundRead` in `ScanRetentionTest`.
They fail with `RetentionProbe` and `RetentionMonitor` disabled.

**Cost.** One store round trip per reader and replaced version every 2 s while it is scanned, and one while it is cached, up to 8 a second.

**Remainder.** A model tester's review saw exact answers for 55 s with 320 cached replaced versions, since each round reads 16. An idle reader with 20 such versions
kept sending 5-6 GETs a second.
