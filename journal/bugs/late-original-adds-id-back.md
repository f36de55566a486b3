# A stalled addition added a removed id back after its copy

Found by an independent model tester, on 11b557a.

**Symptom.** A writer was paused or cut off from the store, and nginx resent its addition to another. The caller removed the id. The first writer then
published the original, and nobody saw an error.

**Cause.** The [marker](../decisions/load-start.md#repeats) stopped only a late copy. Nothing stopped a late original.

**Fix.** Before each attempt, an addition without a load id whose caller has closed the connection is dropped if a version since its arrival may have removed
one of its ids. Dropping every such addition would break callers that half-close.

**Tests.** `RequestIntegrityTest.abandonedAdditionAddsNoIdBackThatWasRemovedAfterItsArrival` and `abandonedAdditionFollowsAnEarlierRemoval`.

**Cost.** Such an addition reads the records since its arrival.

**A partition hid the close,** as the review showed. The writer now sends TCP keepalive probes to a caller without a load id, and ends its connection after 4 s
without an answer (`probesTheCallerOfARequestWithoutALoadId`). Checking every old addition instead would refuse "add, remove, add" in a slow queue.
The cost is that such a caller [loses its connection](keepalive-abort-outlasts-marker.md) in a partition that it might have outlasted. A shorter partition can still hide the close.
