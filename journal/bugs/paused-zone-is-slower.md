# A paused zone has a higher p99 than in 0.6.0 (open)

**Found** in [the last runs of `peak-local`](../decisions/restart-under-load.md#results). The worst 10 s had a p99 of 102, 11 and 21 ms, against 13, 8.0 and 12. No check failed, and p99 was back within 7 s.
About 19 batches of 1,000 ids decide such a p99. The worst windows began at the pause and 5 s later, when the planner removes the zone.

I found a defect at each of those instants, with a fifth of the data on four cores. **Those runs do not show how much of the full run's difference each explains.**

## Readers waited 1.5 s for a paused peer

**Cause.** A standby forwards a check that it cannot answer, and waits for the replica until the read idle timeout: 12 hedge delays, between 0.1 and 1.5 s. The hedge delay falls by 0.2% with each response.
A cold start raises it to about a second, and afterwards a reader forwards only a few checks a second. Six readers still had 0.44-1.13 s after 70 s, with responses of a few ms.
0.6.0 has the same estimator. But its clients hedge up to ten times as much at full size, which gives the readers samples, and its standbys forwarded fewer checks.

**Fix.** The part of the hedge delay above 10 ms and above eight response times also decays with time, in 3 s. The limit on hedges stays, and so does the delay in a lasting overload.

| Six pauses of a zone for 1 s, one run each | 0.6.0 | Before | After |
| --- | ---: | ---: | ---: |
| Checks over 100 ms | 0.000% | 0.094% | 0.002% |
| Slowest check of each pause's second, ms | 22, 522, 17, 5, 24, 31 | 979, 1098, 987, 1024, 1032, 34 | 635, 844, 545, 203, 176, 194 |

The runs had six readers with C1 only, at 24,000 checks/s, and the pauses began 45 s after a cold start. The cores were saturated, so their p99 says nothing.
The disks were still filling, 0.6.0's about 1.1 of 5 GB ahead, which is probably why its readers forwarded so little.

## The removal made cold readers replicas

**Cause.** Since [failed members leave at once](dead-reader-awaits-disk-backlog.md), the survivors serve with the old replica counts. A segment with a replica in each of three zones got a third one in the remaining two, on a reader without a copy.
In the small fleet `opted-out` kept three replicas for 2 s, until the next rules. 0.6.0 loaded such replicas before they served.

**Fix.** With a zone, the planner removes that zone's share of each rule's replicas. More are added as for any new rule, when they are warm.

**What remains.** After the loss of a single reader, its share of the hot partitions still gets a cold replica. Lowering every rule for one reader of many would move more traffic than it saves.

## At full size

[Three alternating runs](../decisions/cost-of-the-0.7.0-fixes.md#after-the-catalog-left-the-heap) had 12, 33 and 63 ms with both fixes, and 107, 45 and 29 without. **So the two defects do not explain the regression,** which is still open.
0.6.0 was not in those runs. The worst window began with the pause in all six, and its batches were slower than its single checks in five.

## Wrong guesses

- **The limit of 50 hedges a second** delays no client's failover by much: their hedge delays were 3-14 ms before the pause.
- **Standby pages that hedges no longer keep in memory** added no misses in the pauses' seconds: 2,093 against 0.6.0's 2,300.

**Tests.** `FleetLatencyTest.fewResponsesRestoreTheReadIdleTimeoutAfterAnOverload`, `aLastingOverloadKeepsItsHedgeDelayBetweenRareResponses` and `PlannerTest.aLostZoneAddsNoReplicaThatIsNotWarm`.
