# The replay brought back the ids of an expired segment

Found by an independent model tester.

**Symptom.** A segment expired after the backup, and its producer created it again with `--add --base 0`. The replay added to the restored ids, so the expired ones were members again.

**Cause.** A collector publishes the tombstone, so no caller's log has it. The one trace, base 0, was erased by the manual's advice to take every base from the restored store.

**Fix.** The replay keeps base 0, and deletes the segment first. For an expiry without such a load, `roost restore` prints each segment's `expire_after_seconds` and warns,
and the manual says where to delete. The old step still gives the old result.

**Rejected.** Letting the restored store's collector continue the period. It cannot know whether loads after the backup kept the segment alive. It would delete a live segment before its replay,
and the replayed additions would then fail. Only the log shows that a segment was idle.

**What remains.** The log shows that a segment was due, not that a collector had deleted it yet. The replay deletes it either way, as the next collections would have.

**Tests.** `ReplayTest.theIdsOfAnExpiredSegmentDoNotReturn` and its generated histories; `AdminCommandTest` checks the column.
