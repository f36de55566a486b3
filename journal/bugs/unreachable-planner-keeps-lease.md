# A planner that no reader can reach keeps its lease

Found by an independent model tester, in 0.6.0.

**Symptom.** Connections to the planner failed, while its own connections to the store and its peers worked. One firewall rule or a wrong `--advertise` does that.
No other reader got a plan until the fault ended: a killed reader stayed in their lists, and a restarted one served alone after 25 s. Nothing was logged, and answers stayed correct.

**Cause.** Readers whose reports fail request a renewal of the lease. `PlannerStateMachine.updateLease` grants it if `Membership.hasMajority`, and `recordProbeReply` counts a reply to the planner's own probe as contact.
That shows that the planner reaches the members, whereas plans need the other direction. By the code, a planner that refuses all reports under overload keeps its lease too.

**Fix.** The planner grants a renewal only if a majority has reported within 2 s, and logs a warning otherwise. Probes still keep members in the list.

That alone misses a wrong `--advertise` on the first reader, which is a majority of a fleet of one, and a fleet of two. So a renewal also needs a report from some other reader in the last 10 s, or a planner younger than that.

**Rejected.** I first meant to put into the probe's reply whether the member's reports fail, to spare a planner whose members merely cannot read the lease. It would change the protocol for almost nothing:
a member reads the lease only after a failed report, and the lease changes hands only if some reader fails to reach the planner and can write to the store.

**Cost.** Readers that cannot reach each other at all pass the lease on every 12 s or so, until it reaches one that gets reports. Each keeps serving.

**Tests.** `MemberStateMachineTest.aPlannerLosesItsLeaseIfOnlyItsProbesArrive` and `aPlannerKeepsItsLeaseFromAJoiningReaderOnlyIfAnotherReports`.
