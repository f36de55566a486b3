# A restarted reader reports an intact disk cache as corrupt (open)

Found by an independent model tester, in 0.6.0.

**Symptom.** Checks that arrived while a reader replayed its disk index logged `block N holds another object or range`, and counted as `corrupt`. Four of six busy readers did so after a graceful restart.
It is a false alarm: verification rejects the block, and all 5,480 ids that the tester checked during replays got exact answers.

**Cause.** `IndexLog.loadIndex` applies each record to the `DiskIndex` that probes already read. A probe can so find a run that a later record removes, and whose blocks hold another object by now.
`BlockStore.reportDamage` excuses only runs that have left the index. After a SIGKILL, the unsaved changes of the last 0.5 s give the same message.

**No fix was attempted yet.**

**The fix to try.** Let `DiskTier.findObject` find nothing until `BlockStore.refreshFiles` has loaded the whole log. Checks during the replay would all go to the store, so measure a restart with a large index.
The message after a SIGKILL would remain.

**Test.** `DiskFaultTest.expectedFailureAProbeDuringTheIndexReplayCountsNoCorruption`. It ends the replay early with a malformed record, and then probes.
