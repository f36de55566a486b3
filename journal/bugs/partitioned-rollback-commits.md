# A partitioned rollback with a load id committed after its caller gave up

Found by reading, and then reproduced on 9157ec8.

**Symptom.** A writer lost its network for 17.5 s. A removal, a rollback and a deletion with load ids committed after their callers had timed out and closed.

**Cause.** Only policy changes and requests without a load id got [keepalive probes](late-original-adds-id-back.md).

**Fix.** Every request that a close drops unconditionally gets them. On real processes all three are dropped, and their repeats succeed. Callers that stay reachable
through a store outage of 17.5 s get their versions.

**Test.** `KeepAliveTest.partitionDropsTheRequestsThatACloseDrops`.

**Cost.** After a partition of 4 s such a caller may wait for its own timeout, unless it [probes too](python-removal-stalls-after-partition.md). Additions with a load id are not probed for that reason,
so a partition still hides the close of one that a rollback has undone meanwhile.

**Open at that time.** A shorter partition. No fix can be complete, because a caller whose close is in transit looks like one that waits.

**Later.** 2b6f5856 [requires a load id or a start version](../decisions/write-preconditions.md), and no longer infers anything from a close. `tools/known-issues/test_balancer.py` has the tests.
