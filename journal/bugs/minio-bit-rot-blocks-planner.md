# On MinIO, one damaged key under `members/` leaves the fleet without a planner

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

**Fix.** All three keys are read through `RewritableKey`. After ten consecutive failures it lists `members/`, and reads the key and another one there in turn, eight times.
If the key always fails and the other never does, it returns an empty object with the listed ETag. The callers already replace invalid content on that condition.

The store id must survive a wrong verdict, even if no server is running. So its replacement takes the nonces from `members/origin-store-ids/`, where every server records them for the present origin.
A copy of the bucket has another origin time and so no such record, and retired nonces stay out. A missing key does not use the record, because deleting it is how an operator gives a snapshot a new id.

On MinIO the fleet recovered from a damaged assignment in 10.8 s and from a damaged store id in 5.3 s, counted from the planner's restart (one run each, on busy cores).

**Rejected.** `UnreadableKeyStore` blocks for the retry timeout of 30 s, and accepts a control key under any prefix, so throttling of `members/` alone would look like damage. MinIO's code `SlowDownRead` is no proof either, since it also stands for a lost read quorum.

**Cost.** A damaged assignment loses the saved rates, as invalid content does. Before the store's first publish there is no record of the nonces, so a damaged id is replaced with a new one.
An unreadable key under `members/retired-store-ids/` has [its own fix](unreadable-retired-ids-block-start.md).

**Tests.** `RewritableKeyTest`, `MemberStateMachineTest.anUnreadableKeyDoesNotPreventPlanning` and `StoreIdentityTest.startingServerReplacesAnUnreadableKeyAndKeepsTheIds`.
