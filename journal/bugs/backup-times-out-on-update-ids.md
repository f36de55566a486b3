# On a slow link, a backup timed out on large updates

Found by an independent model tester.

**Symptom.** At 100 Mbit/s, no backup of a segment with 60 updates of a million ids completed.

**Cause.** Update ids were read with a plain GET, which has 5 s for the whole response, and up to 128 of them shared the link.

**Fix.** The ids of an update of 8,192 ids or more are read as a stream, which times out only without progress. That holds for publishers, `verify` and `repair` too.

**Test.** `BackupSafetyTest.largeUpdatesAreStreamedIntoOnePackEach`.
