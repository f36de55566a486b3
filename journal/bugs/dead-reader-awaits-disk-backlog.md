# A disk backlog keeps a dead reader in the member list

Found by an independent model tester, in 0.6.0. It explains the earlier observation of a plan that took 39 s.

**Symptom.** A reader died while a survivor's disk cache still had replicas to fill, and the members changed again soon after. The dead reader left the serving list after 35 s, against 6.9 s without the backlog.

**Cause.** `Planner.updateTopologies` treats a removal like any handover: it changes the target, which serves when all survivors are warm, after 15 s without another change, or after 30 s.
`FleetUpdates.measureProgress` reports a reader as not warm while its disk lacks a replica of any segment. So the fleet waits for a handover from a process that serves nothing.
A reader that has lost the store leaves through the same wait.

**Fix.** `Planner.removeFailedMembers` takes a member out of the serving topology in the tick in which `Membership` removes it, or finds that it has lost the store.
Its slots go to their standbys, where callers have already moved. Handovers between live members still wait for warm readers.

A new planner added three waits of its own, which are gone too:

| Wait | Now |
| --- | --- |
| It watched no member until it had read and restored the saved rates: 1.2 s of CPU time for a million segments, on a reader that may be overloaded | It starts from its reader's assignment at once. Only rules, balancing and saves wait for the rates. |
| It counted each member's silence from 0, so a zone took 5 s after the takeover | It starts from the time for which its own connection to the member has been unresponsive, up to 5 s. Two witnesses are still required. |
| One that had just started kept the dead members of a running fleet for 15 s, as it does after a restart of all | 2 s |

An idle reader has no connection to most peers, so there only the dead planner's silence is known.

**Rejected.** Counting the whole takeover as every member's silence needs no connection state. But a planner is often replaced in an overload, which is when the 5 s protect slow members.

**A trap.** A new planner knew only the members of the target, so it would have taken a draining member for a removed one. `Membership.addLeavingMember` covers that.

**Cost.** A member that is removed after a pause now always leaves the serving list, and returns by a handover. An unrelated disk backlog still delays that handover by up to 15 s.
The simulation has no disks, so it shows the cost and little of the gain. These are means of 24 seeds, before and after; no check failed in either.

| Fault | Misses until all are ready, % | From the fault's end until all route to all, s |
| --- | --- | --- |
| The planner is killed | 5.64, 5.39 | 2.2, 1.5 |
| A zone is killed | 8.16, 7.28 | 2.8, 2.9 |
| A zone is paused | 10.92, 10.87 | 1.0, 1.3 |
| A reader loses the store | 3.30, 3.32 | 0.9, 1.1 |

**Tests.** `PlannerTest.aFailedMemberIsRemovedWhileTheSurvivorsAreNotWarm` and the four after it, and `MemberStateMachineTest.aNewPlannerRemovesAnUnresponsiveMemberAtOnceAndBeforeItHasTheSavedRates`.
