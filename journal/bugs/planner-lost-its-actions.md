# A planner lost its actions, and never stepped down

**Symptom.** One CI fault run ended with two planners and an incomplete member list, 60 s after the last fault. The same seed had passed before, and 500 simulated seeds had not shown it.

**Cause.** A reader that serves by pointer reads is ready, but cannot list its catalog. Since 2a11dcff the planner took "ready" to mean that it could, so a save threw in the middle
of a tick. The tick's actions were dropped, but the machine had already marked them as in flight. The save was therefore never repeated. If the tick had also started a read of the lease, which one in four does, the
planner never read the lease again, and did not notice its successor. The logs of three runs had that exception 25 times; the lost read of the lease is inferred from the code.

The simulation missed it because its catalog is a model that never fails.

| Option | Outcome |
| --- | --- |
| Test a second flag before listing | Not built. The catalog can go stale between the test and any page. |
| The listing ends early instead of throwing | Built. It only adds rates for unprobed segments, which are a hint. |
| The driver performs the actions of an event that threw | Built, for the whole kind: a saved slice that cannot be decoded would have stopped a member's reports in the same way. It has no test of its own. |

**Test.** `CatalogTest`.
