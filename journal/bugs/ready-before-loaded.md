# After a restart of the fleet, a reader was ready alone and empty

**Found by** the project's own earlier runs. An independent model tester reproduced it on b050df6: three readers with a hot
64 MiB segment restart on a store that allows 30 reads a second, and the first ready one fails 584 of 1,000 checks.

**Causes.** The first guess named only the second.

1. `Fleet.acceptPlan` looked for the reader in its own assignment, which is a fleet of one until the planner has serving
   members. So any reply made it ready.
2. The planner skipped the handover while under half of the target's members were serving.
3. Fills followed that fleet of one too, so every replica read the store.
4. A prefetch that the store failed went into a backoff of 30 s, and the reader then counted as warm. So did a reader whose
   polls failed.

**Fix.** Readiness follows the planner's serving members, fills follow its target, and no handover is skipped. A joining reader
repeats the failed reads of its urgent pages (a hit every 30 s), and is not ready while any is pending. If no reader
serves, no drain limits the wait, so the planner allows 45 s instead of 15 s. Rarely used pages delay it by at most 15 s, and a
lone reader not at all.

**Failed attempt.** With only 1 and 2 fixed, the reader had 21 of 57 MB, and 119 checks failed. With all four it had its share,
45 MB, and none failed, in 2 of 2 runs.

**Tests.** `FleetTest.aRestartedFleetIsReadyOnlyWithItsHotData`, `FleetUpdatesTest.resumesOnlyUrgentPrefetchesThatTheStoreHasFailed`,
and `PlannerTest`'s cases of a restarted fleet and of a joining majority.

**Cost.** A restarted fleet is unready while it loads. A fleet that more than doubles gets its new capacity up to 15 s later.
The wait is bounded, so a reader is still ready without its data if the store needs over 55 s, or over 25 s beside serving
readers. In a copied bucket, readers that share the original's token may fill from its members until those are dropped after
5 s; the bytes are verified. Nothing was measured at 200 readers.
