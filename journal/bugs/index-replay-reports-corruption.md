# A restarted reader reports an intact disk cache as corrupt

Found by an independent model tester, in 0.6.0.

**Symptom.** Checks that arrived while a reader replayed its disk index logged `block N holds another object or range`, and counted as `corrupt`. Four of six busy readers did so after a graceful restart.
It is a false alarm: verification rejects the block, and all 5,480 ids that the tester checked during replays got exact answers.

**Cause.** `IndexLog.loadIndex` applies each record to the `DiskIndex` that probes already read. A probe can so find a run that a later record removes, and whose blocks hold another object by now.
`BlockStore.reportDamage` excuses only runs that have left the index. After a SIGKILL, the unsaved changes of the last 0.5 s give the same message.

**Fix.** Reads look objects up through `BlockStore.findObject`, which finds nothing until the whole log is replayed. Checks during the replay go to a peer or the store, as those for objects later in the log already did.

**Rejected.** Serving during the replay and only muting the report would keep the early hits, but would read blocks that are known to be outdated, and hide real damage.

**What remains.** After a SIGKILL, a block that was reused in the last 0.5 s still counts as `corrupt`: the saved index is then really wrong about it. The cost at a restart with a large index is not measured.

**Test.** `DiskFaultTest.aProbeDuringTheIndexReplayCountsNoCorruption`. It ends the replay early with a malformed record, and then probes.
