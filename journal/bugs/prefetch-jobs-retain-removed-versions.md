# Prefetch jobs retained versions that the index had removed

A long run of the [stress test](../decisions/stress-test.md) found it. After 11 minutes the planner exited with `OutOfMemoryError`. A second stress run shared its four cores then.

**Cause.** The heap dump had 90 MiB, and two excesses:

- 17,743 queued prefetch jobs took 3 MiB, and retained 4,973 versions that the metadata budget had removed, for 2 MiB more. A job left the queue only when its turn came, which a throttled store delays.
- The index had 23,706 versions, about 13 MiB, against a limit of 7.6. Probably the reader had just become the planner again, which lowers that limit at once, and its cache thread had not yet trimmed it.

**Fix, of the first only.** Each trim of the index drops the jobs of removed versions.

**Open.** No attempt was made on the second. The jobs of remaining versions, about 180 bytes each, are not charged, and nor are the 7 topologies that the dump had, of 5 MiB in all.
So such a planner may still exit when it lacks CPU time. That has no test, because it depends on the machine's speed.

**Test.** `FleetUpdatesTest.dropsThePrefetchJobsOfVersionsThatTheMetadataBudgetRemoves`.
