# An overloaded planner lets its lease expire (open)

**Found** in [a restart of 48 readers](../decisions/peak-recovery.md#what-stands-in-the-way) at 1 million checks/s. The lease changed hands four times in nine seconds. No answer was wrong, and the cost in failed checks is unknown.

**Likely cause.** Since [the fix for an unreachable planner](unreachable-planner-keeps-lease.md), a renewal needs reports from a majority within 2 s. Saturated readers report less often. A run from before that fix kept one planner.

**Not attempted.** The planner cannot yet tell late reports from lost ones. Control messages could get an event loop of their own.

**Test.** `PlannerTest.expectedFailureAPlannerKeepsItsMajorityWhileReportsAreLate`.
