# A starting reader that took the lease restored outdated members

**Found by** the project's own earlier notes, by reading. It was not reproduced on real processes.

**Cause.** Such a planner knows the fleet only from `members/assignment`, which was saved every 15 s. It made the saved *target*
members that answered serve at once. So a reader that had finished its drain could serve again, one that had joined since was
left out, and one that was still loading served cold.

**Fix.** The planner saves within a second of a change of either topology, and its successor restores the saved *serving* members.

**Tests.** `PlannerTest.aChangeOfMembersIsSavedWithoutWaitingForTheRateInterval` and `aJoiningPlannerContinuesASavedHandover`.

**Cost.** Up to two more saves for each change of members, at most one a second, and every reader reads each save.
