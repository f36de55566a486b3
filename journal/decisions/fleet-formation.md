# Forming the fleet after a restart of all

**Problem.** [At 48 readers](peak-on-48-machines.md), half of the ports were open 20 s before half of the readers had a member list, and three readers became the planner within 24 s.
This entry covers the planner's side, from the moment at which the first reader has its catalog.

## The limit

A store request takes 20-80 ms, 50 on average. Registrations are written while the catalog loads.

| Step | Store round trips | Wait that a fact requires |
| --- | ---: | --- |
| Read the lease, and take it | 2 | None if it was released, or a reader has its holder's address. Otherwise the holder may be alive: 2 s for a report to time out, and 2 s for a request of renewal. |
| Read the saved assignment and list the registrations, in parallel | 1 | |
| Probe the saved members | 0 | None after SIGTERM, since they have deregistered, or if their addresses refuse. Otherwise 2 s. |
| Another reader reads the lease; the planner checks its registration, and replies | 2, of which one overlaps | |
| Restore the rates | 0 | None: the member list does not depend on them. |

So the limit is 4 round trips, or 0.2 s. After SIGKILL with new addresses it is 6.2 s.

## What was removed

| Wait | Size | Change |
| --- | --- | --- |
| The planner refused reports until it had restored the rates. After 10 s of refusals the others replace it, and its successor starts again. | 1.0 s of CPU time for a million rates, on a reader that is busy refusing checks. It would explain the three planners, but I did not reproduce them. | It plans members at once. Rules and saves wait for the rates. |
| It probed saved members that had exited. | 2 s where the old addresses drop packets, as those of deleted pods do | It probes only the registered ones, or all if the listing fails. |
| Each save made every reader download and apply all rates, and each arrival caused a save. | 12 MB a reader for each save of a million rates | `saveId` changes only with the rates, which are frozen during a restart. |
| A stopping planner holds the lease while it saves. | Encoding a million rates took 2.2 s of CPU time, and 1.8 s compiled | Gzip's fastest level: 1.3 s and 0.9 s, for 13.6 MB instead of 12.0 |
| A failed last save kept the lease from being released. | About 4 s, if no reader returns at that address | It is released anyway. |

## Measurements

Nine real readers without load or rates, on four shared cores, with the test store at 20-80 ms. They were started while the store refused the catalog and the lease, and times count from the end of that fault,
so they omit the JVMs' start and include the first catalog poll. "New addresses" means that the old ports accepted connections and never answered. Each cell lists its runs.

| Stop | Addresses | Planner elected, s: 0.7.0; now | Half have a member list | The last has one | Limit |
| --- | --- | --- | --- | --- | ---: |
| SIGTERM | Same | 4.3\*, 0.5; 0.6, 0.6, 0.5 | 13.6\*, 1.2; 1.1, 1.3, 1.1 | 15.6\*, 1.3; 1.3, 1.3, 1.4 | 0.2 |
| SIGTERM | New | 0.9, 0.5; 2.7\*, 0.6 | 3.5, 3.0; 6.0\*, 1.2 | 3.7, 3.3; 6.4\*, 1.4 | 0.2 |
| SIGKILL | Same | 0.9, 0.7; 2.4\* | 1.6, 1.3; 6.4\* | 1.8, 1.5; 6.5\* | 0.2 |
| SIGKILL | New | 6.4, 6.8; 4.8 | 9.7, 11.5; 7.2 | 10.2, 11.7; 7.3 | 6.2 |

The readers ran at idle priority beside benchmarks that took all cores. I attribute the starred runs to that, but did not confirm it. The last row's difference is noise too, since its path has not changed.
So these runs show one gain, 2 s in the second row. The other changes need a large catalog, and are measured only as CPU time.

In the simulation, all readers and clients routed to all readers 0.9 s after the last start at the median, and 1.3 s at worst (0.7.0, 24 seeds of SIGTERM).
Now that is 0.8 s and 1.3 s (the 48 restarts of all in 500 seeds). It cannot show these waits, since its rates are restored in no time and its dead addresses refuse at once.

## What remains

- The 0.6-0.8 s from the election to the last list are three round trips, the planner's tick, and the 0.4 s after which a reader repeats a refused report.
  The planner could hold early reports instead of refusing them. I left that, because a held report that times out looks like a dead planner, and the gain is under a tenth of a reader's start.
- A reader does not report, or take the lease, before it has the catalog. A planner without one would drop the rules of the segments that it cannot find.

**Tests.** `MemberStateMachineTest.aStartingPlannerWaitsOnlyForSavedMembersThatAreRegistered`, `onlyASaveOfNewRatesMakesReadersDownloadThem` and `aStoppingPlannerReleasesTheLeaseAfterAFailedSave`.
