# A stalled addition added a removed id back after its copy

Found by an independent model tester, on 11b557a.

**Symptom.** A writer was paused or cut off from the store, and nginx resent its addition to another. The caller removed the id. The first writer then
published the original, and nobody saw an error.

**Cause.** The [marker](load-start.md#repeats) stopped only a late copy. Nothing stopped a late original.

**Fix.** Before each attempt, an addition without a load id whose caller has closed the connection is dropped if a version since its arrival may have removed
one of its ids. Dropping every such addition would break callers that half-close.

**Tests.** `RequestIntegrityTest.abandonedAdditionAddsNoIdBackThatWasRemovedAfterItsArrival` and `abandonedAdditionFollowsAnEarlierRemoval`.

**Cost.** Such an addition reads the records since its arrival.

**Not covered.** A partition that also hides the close from the writer.
