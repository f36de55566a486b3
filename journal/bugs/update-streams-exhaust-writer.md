# Streams of additions to many segments exhausted a writer's memory

An independent model tester found it, with one addition a second to each of 120 segments of 30 MiB. At a commit, the leader passed its object to the next update, and released its reservation.
That update then waited for its own while it held the object, so every busy segment kept one outside the budget. The budget also omitted the two buffers of a derivation.

The object now moves only together with the leader's reservation, which grows to cover those buffers. If that is not free, or another load waits for memory, nothing is passed: the next update waits its turn and downloads the object.

Reserving anew for the follower was rejected. Both would hold memory during the announcement, so a list of over about 100 MiB would never be pipelined.

Cost: a busy list loses its pipeline while loads wait for memory.

Test: `SegmentQueuesTest.aFollowerRetainsTheBaseOnlyWithItsMemory`.
