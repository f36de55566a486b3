# Warm caches fetched twice after an outage (open)

**Found by** `fault-test --scenario outage --duration 2m` with seed 1, at 34e7368 on 4 cores. One of 13 outages was followed by 2 fetches,
where the rule allows none. No check missed, and no cached byte was lost. The counter does not say whether they went to a peer or the store.

**Cause.** Not traced. A second run, of 55a1924 with every read and rule change logged, had no such fetch. It did show the planner moving
one second replica among four small segments, five times under unchanged traffic. Such a move fetches the segment unless the standby
already holds it, which is my guess for the failed run.

No fix has been attempted, and no test reproduces it.
