# A planner that restored many rates lost its lease, and so did each successor

An independent model tester found it. With 375,000 saved rates and a fifteenth of a core for each thread, a restarted fleet had a new planner every 6.5 s and no common member list.
The restore ran on the thread that answers reports and renews the lease, so the members took the planner for dead, and each successor began again.

The planner is now built on the store's executor, and handed to that thread complete. Meanwhile reports get `conflict`, and the lease is renewed. A save had the same mistake: the thread now only copies the estimator's arrays, and the executor sorts, scans the catalog and encodes.

| Option | Outcome |
| --- | --- |
| Renew the lease on another thread | Reports would still time out, and a planner whose thread really hangs would keep its lease. |
| Restore a slice each tick | The restore would take at least 40 s, or need a guess at the slice's size. |
| Copy the estimator and list its rates as objects | Doubles the heap of a save. The saved list is a view of the copy instead. |

The tester's script had one planner, and a common member list after 18 s, in one run on a busy machine. The decay of all rates still runs on the thread once a second.

Tests: `MemberStateMachineTest.restoresRatesOffTheSchedulersThread` and `PlannerTest.aSaveUsesTheRatesOfItsStart`.
