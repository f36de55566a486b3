# A planner that no reader can reach keeps its lease (open)

Found by an independent model tester, in 0.6.0.

**Symptom.** Connections to the planner failed, while its own connections to the store and its peers worked. One firewall rule or a wrong `--advertise` does that.
No other reader got a plan until the fault ended: a killed reader stayed in their lists, and a restarted one served alone after 25 s. Nothing was logged, and answers stayed correct.

**Cause.** Readers whose reports fail request a renewal of the lease. `PlannerStateMachine.updateLease` grants it if `Membership.hasMajority`, and `recordProbeReply` counts a reply to the planner's own probe as contact.
That shows that the planner reaches the members, whereas plans need the other direction. By the code, a planner that refuses all reports under overload keeps its lease too.

**No fix was attempted yet.**

**The fix to try.** Put into the probe's reply whether the member's reports to this planner fail, and renew only if those of a majority do not. Probes would still keep members in the list.
Counting only received reports is simpler, but would also depose a planner whose members merely cannot read the lease, and those cannot replace it.

**Test.** `MemberStateMachineTest.expectedFailureAPlannerLosesItsLeaseIfOnlyItsProbesArrive`. Its control is `aPlannerLosesItsLeaseIfNeitherReportsNorProbesArrive`.
