# An overloaded planner lets its lease expire

**Found** in [a restart of 48 readers](../decisions/peak-recovery.md#what-stands-in-the-way) at 1 million checks/s. The lease changed hands four times in nine seconds. No answer was wrong, and the cost in failed checks is unknown.

**Cause.** Since [the fix for an unreachable planner](unreachable-planner-keeps-lease.md), a renewal needed reports from a majority within 2 s. A report times out after 2 s, and its sender then reads the lease before it sends the next.
So members whose reports time out cannot meet that limit, and they are also the ones that request renewals. A run from before that fix, in which answered probes counted, kept one planner.

**Fix.** Late reports differ from lost ones in that some keep arriving. While one has arrived in the last 2 s, each member has 10 s to report. Members that answer no probe still count as missing after 1.5 s.
A planner that nobody reaches, or that a partition leaves with a minority, loses its lease as fast as before.

**Rejected.** A limit of 10 s in every case would leave a fleet without plans for that long behind one firewall rule. An event loop for control messages helps only if the planner is the late side, and its cores are as saturated.

**Cost.** A planner that reaches all members, while only a minority reaches it, keeps its lease for 8 s longer. The 48 readers were not run again.

**Tests.** `MemberStateMachineTest.aPlannerKeepsItsLeaseWhileReportsAreLate` and `aPlannerLosesItsLeaseIfOnlyAMinorityReports`.
The first replaces an expected failure in `PlannerTest`, in which one member reported and the planner could not know whether that was its own reader.
