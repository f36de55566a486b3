# A reader entered service during a long warm-up

**Found** as a lead by an independent model tester, in unreleased code. I started an interpreted reader with `--warm-up 40` beside a running one. It was among the serving members after 15 s, 21 s before its warm-up ended.
Any query that is routed to it then ends the warm-up, so seconds beyond 15 had no reliable effect.

**Cause.** The warm-up [now runs beside the join](../decisions/restart-under-load.md), and the planner waits at most 15 s for a reader that is not warm.

**Fix.** `WarmUpSchedule` runs the seconds beyond those 15 before it creates the reader, and the remaining rounds beside the join. The same reader then entered the list 0.5 s after its warm-up.

| Option | Why not |
| --- | --- |
| The planner waits longer for such a reader | Needs a new field in reports, and a draining peer cannot wait |
| Open the port, and delay only the join | Peers' probes and reports for the address's former reader would reach one without a state machine |
| Limit `--warm-up` to 15 | Readers with a fraction of a core would start colder than in 0.6.0 |

**Cost.** With `--warm-up` over 15, the port opens later by up to the excess, also in a restart under load. The default and the advised 15 are unaffected.

**Test.** `WarmUpScheduleTest.runsOnlyWhatExceedsThePlannersTimeoutBeforeTheReader`, which fails without the fix.
