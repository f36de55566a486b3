# A resumed restore left a segment out of the catalog

Found by an independent model tester.

**Symptom.** A run with `--skip-damaged` was interrupted after it had written the catalog. The next run restored and printed the skipped segment, but readers did not find it.

**Cause.** The entries were installed only in a catalog that was still being rebuilt.

**Fix.** The restore then reads the catalog, and announces the entries that it lacks. An announcement merges by version, so a stalled run undoes nothing. A segment that an earlier run finished also stays in the catalog if its pack has been damaged since.

**Cost.** One read of the catalog.

**Test.** `RestoreTest.aResumedRestoreAnnouncesTheSegmentsThatTheFirstRunSkipped`.
