# On MinIO, one damaged key under `members/` leaves the fleet without a planner (open)

Found by an independent model tester, in 0.6.0.

**Symptom.** One bit of a key was inverted on the disk of a MinIO server without redundancy, and the planner restarted. MinIO answers reads of such a key with `503 SlowDownRead`, but accepts an overwrite. 70 s later:

| Key | State |
| --- | --- |
| `members/planner` | Nobody held the lease. The restarted reader served alone, and the others still listed its predecessor. |
| `members/assignment` | A reader held the lease and made no plan. |
| `members/store-id` | The restarted reader was not ready. |

With the same bit inverted through the S3 API, the fleet recovered in 7 s.

**Cause.** These keys are replaced when their content is invalid, which takes a successful read. `PlannerLocator.findPlanner`, `PlannerStateMachine.runTick` and `StoreIdentity` take the 503 for throttling, and retry without end.
`RateFeed` also needs `members/assignment` before a reader counts as warm.

**No fix was attempted yet.**

**The fix to try.** When one of the first two keys keeps failing while the store answers for others, treat it as invalid content: plan without the saved assignment, and replace the lease on the condition of its listed ETag.
A wrong verdict costs only a change of planner or the saved rates. The store id guards against answers from another store, so it must not be replaced on a guess, and needs its own design.

**Test.** `MemberStateMachineTest.expectedFailureAnUnreadableKeyDoesNotPreventPlanning`, for the lease and the assignment. The store id has no test.
