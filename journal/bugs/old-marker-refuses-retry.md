# A retry was refused after 1,024 versions

Found by an independent model tester, by reading 11b557a, and then reproduced with a killed writer.

**Symptom.** The retry of an addition without a load id got `outcome_unknown`, although nothing had been removed.

**Cause.** The search for a removal since the marker's start gave up after 1,024 versions, which a busy segment gets within the marker's 15 minutes.

**Fix.** Searches from one pointer share their reads (`RemovalScanner`), and the limit is 65,536.

That also repaired a regression of [the check of abandoned additions](late-original-adds-id-back.md). After a pause with 2,000 of them, a writer's next addition
took 23.5 s. It now takes 12.5 s, against 8.6 s on 11b557a, in one run each.

**Tests.** `RequestIntegrityTest.retryOfAnAdditionSucceedsAfterManyVersions` and `RemovalScannerTest`.

**Cost.** Later loads of the segment wait for one longer search, which reads 32 records at a time.
