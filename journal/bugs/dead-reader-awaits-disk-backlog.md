# A disk backlog keeps a dead reader in the member list (open)

Found by an independent model tester, in 0.6.0. It explains the earlier observation of a plan that took 39 s.

**Symptom.** A reader died while a survivor's disk cache still had replicas to fill, and the members changed again soon after. The dead reader left the serving list after 35 s, against 6.9 s without the backlog.

**Cause.** `Planner.updateTopologies` treats a removal like any handover: it changes the target, which serves when all survivors are warm, after 15 s without another change, or after 30 s.
`FleetUpdates.measureProgress` reports a reader as not warm while its disk lacks a replica of any segment. So the fleet waits for a handover from a process that serves nothing.
A reader that has lost the store leaves through the same wait.

**No fix was attempted yet.**

**The fix to try.** Take a member that `Membership` has removed out of the serving topology at once, and give its slots to their owners in the target. Only slots of live members would wait for warm readers.
Survivors then serve cold slots earlier, so compare the misses and failed checks of the simulation's kills before and after.

**Test.** `PlannerTest.expectedFailureADeadMemberIsRemovedWhileTheSurvivorsAreNotWarm`. It models the backlog as survivors that do not report warm, so it shows the planner's wait only.
