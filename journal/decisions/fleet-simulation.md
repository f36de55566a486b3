# A simulation of the real control plane, and its first four fixes

**Problem.** The earlier simulator copied the fleet's logic and started all readers together. So it hid that a restarted fleet ignored its saved
range table, that a stopping fleet drained into itself, and that joins left the highest ids on one reader. A run on real processes takes minutes and shows one history.

**Design.** 2a11dcff moved the logic, with the same behaviour, into `MemberStateMachine` and `PlannerStateMachine`, which take an event and a time and return actions.
The reader and `roost-simulation` run the same driver, so a fix cannot be in only one of them. A seed costs about 1 s of CPU time, and 1,000 readers with a million
segments about 3 minutes. The price is lines: `reader.fleet` grew from 2,698 to 3,423, although the aim was fewer.

## What each fix gains

`roost simulate --seeds 24 --fault terminate --target all`, as median and worst. Each row includes those above it. The runs are deterministic.

| Change | Fleet of one, s | Routing, s | Range replicas moved | Shutdown, s | Busiest over mean |
| --- | --- | --- | --- | --- | --- |
| The behaviour of 0cd6bf2 | 4.5, 10.2 | 2.8, 9.8 | 49%, 84% | 22.1, 22.4 | 1.64, 9.16 |
| One meaning of warm (ba8a5328) | 7.2, 13.5 | 5.5, 12.2 | 49%, 84% | 22.2, 22.5 | 1.64, 9.17 |
| The saved placement serves at once (f9265aec) | 0 | 0.8, 1.1 | 0 | 22.1, 22.5 | 2.93, 9.12 |
| No drain into a draining fleet (9a90267c) | 0 | 0.8, 1.2 | 0 | 8.2, 8.3 | 2.93, 9.12 |
| Slots by load (7dcefda4 to 37a5caee) | 0 | 0.8, 1.1 | 0 | 8.2, 8.4 | 1.18, 1.33 |

Two changes made something worse by themselves. The stricter meaning of warm doubled the time to routing until the saved placement served. With all changes, one reader's
return takes up to 11.5 s instead of 3.5, and misses rise about as much as before (median 0.65 points against 0.42). Keeping the saved table also kept its imbalance, until slots followed load.

On real readers, checks of recent ids missed 1.53% on busy cores and 1.28% on idle ones (one run each, before 637c1589 and 37a5caee). 0cd6bf2 missed 8.7%, the target is 1.2%, and 0.69% is possible.

## Wrong guesses

Rebalancing from an imbalance of 1.2 raised misses from 0.4% to 25% (seed 131) and from 8% to 66% (seed 109), so it starts at 1.4. A paused planner counted its pause as
idle time, and dropped 19 of 23 rules (seed 35).

## Limits that moved

2a11dcff had 8 s for a shutdown and three shares for one reader's movement, both as expected failures. When they became required, they got 10 s and four shares, which the code meets.
The first sweep of 500 seeds also failed seed 129, which moved 6.1 shares, and seed 368, which failed 5,021 checks
while one of two readers drained. Seed 129's fix also moved the baseline of movement from the serving to the target topology.

A later check found the raised movement limit unnecessary, and three shares are required again. A departure and a return move two shares at most; the excess came from slots that were
balanced by load during the fault. That now waits, and a reader [gets its slots back](tenants-by-range.md#slots-go-to-their-standbys-and-return-with-their-reader). The target is the right baseline, since a handover in progress is no effect of the fault.

## Expected failures

Shares of the applicable seeds in that sweep. The causes are hypotheses unless a figure above supports them.

| Target | Missed | Likely cause |
| --- | --- | --- |
| `STEADY_MISSES` | 205 of 277, and later 31 | [Measured](misses-above-the-bound.md): hot data just fills the caches, and their shares differ by a few percent |
| `HANDOVER_MISSES` | 53 of 80 | The caches are full, so the remaining readers have no room for a leaving reader's share |
| `LOAD_BALANCE` | 24 of 500, and later 1, at 1.51 | Hashing gives one reader many partitions that are each too small for another replica |

`HANDOVER_EXCESS` subtracts what an ideal cache with the same steady misses loses with the absent readers' capacity. Without that, 46 of 80 seeds still fail, by up to 37 points.
With it, 3 fail at 7ada688c, by up to 3.7. The allowance is an estimate and not a bound: the median seed is 0.07 points below it.

Two-reader drains and the shutdown of 8 s are required again (38a2d346). Besides [the handover fixes](restart-and-handover.md), the model changed: a fill waited 6 s for a loader that had exited,
each reader had a fixed share of the store's rate, and a refused miss failed at once after waiting up to 5 s. Now the real read queue refuses it sooner, and the client retries for 5 s.

`READY_MISSES` ties readiness to misses. With [the early readiness](../bugs/ready-before-admission.md) put back, it fails 7 of 24 restarts, at up to 272 misses a second; the worst without is 17.5.

Admission, hedging, batches and disks are still modelled or absent, so the simulation says little about overload.

## Exact rules in 0.6.0

### A run

Readers start singly, in groups or together. Checks warm them for `--warm-up` seconds, and 10 s are measured. One to four faults follow,
and then 40 s of recovery.

| The seed chooses | From | Fixed by |
| --- | --- | --- |
| Readers | 2 to 24, in one or three zones, which share 100 to 400 store reads a second for each | `--readers` |
| Segments | 30 to 2,000 of log-normal size and Zipf rate, and up to four large ones, which expressions use | `--segments` |
| Caches | The size at which an ideal cache misses 0.1% to 2%, and at least 16 MiB | |
| Ids | `uniform`; `recent`, falling exponentially from the highest; `band`, 90% on 2% of the range | `--ids` |
| Faults | `terminate`, `kill`, `replace` (a new id), `rolling-restart`, `split`, `pause`, `throttle`, `outage`, `loss` | `--fault` |
| Their readers | `one`, `planner`, `zone`, `all` | `--target` |

Misses count operands, and are printed beside those of one ideal cache.

### What is real

| Real code | Modelled |
| --- | --- |
| Both state machines, their driver, the lease, the saved assignment and the planner | The network, the store's latency, and the catalog poll, which throttling never delays |
| The client's router, backoff, retry budget and deadline, and the readers' replica selection | The time of a check: it takes none, so there is no hedging or CPU limit.  |
| The cache's policy and prefetch, in the first 24 readers | The other readers' caches, which never miss. The first 24 stand for them. |
| The store's read queue; the choice of fill sources; message codecs, up to 24 readers | Fills and admission. There are no scans, batches or disks. |

`roost bench-cache` runs a benchmark's traffic on the same cluster.
