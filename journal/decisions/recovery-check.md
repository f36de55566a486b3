# A restart under load in CI

**Problem.** At `peak`, a restarted fleet was never seen to recover. CI's `restart` check sends 1,200 calls a second and counts pointer reads, so it cannot see a fleet that cold code,
retries and a backlog keep overloaded.

**Decision.** `.ci/checks/recovery` pins three readers with disks to two cores, and starts them as in production. Its driver runs on the lane's other cores.

1. A closed loop of the `tenants` calls warms the fleet for 15 seconds without a failure. Its best second is the capacity.
2. An open loop sends a third of that, and the warm fleet must carry it.
3. All readers restart while the load goes on. Within 120 s they must be ready, and five consecutive seconds must have no failed call and none over 1 s.

Every answer is compared with the benchmark's oracle. The expected answers are computed first, so that one thread can saturate two cores.

| Rejected | Why |
| --- | --- |
| `roost bench --scenario restart` | Its rate and duration are fixed, so it would depend on the machine, and always wait for the whole timeout |
| A calibration of 20 s, the first version | On busy cores, none of those seconds was without failures, and the rate was still rising |
| The checkout's launcher | The readers' ahead-of-time cache would appear there while other checks start readers |

All runs had idle priority beside benchmarks on the same cores, so they show the margin and not the product's speed:

| Readers | Calls/s | Result |
| --- | ---: | --- |
| 0.7.0, with the first calibration | 5,894 | Passed, 39 s after the restart |
| b07fb211 | 68,387 | Passed after 51 s |
| 0.7.0, planted: `-Xint` from the restart on | 30,562 | Failed: no answer in second 120 |
| b07fb211, with the same fault | 62,312 | Failed in second 120 |

**Limits.** The check assumes that the cores keep a third of the speed that they had during the calibration. In the first planted run, a benchmark took nearly all of them just after it,
and even the warm fleet failed for 90 s. CI gives the check a lane of its own, which only the mostly idle fleet check shares.
The data is 8 MiB, and nothing is published, so the check covers neither a store's throttling nor a large catalog. Its time on idle cores was not measured.
