# Testing the replay as written

## Problem

The manual's replay had been corrected about ten times, each time for one tester's script, and each rewrite dropped an earlier correction. Its test had five updates of one segment.

## Decision

`Replayer` is the manual's section as test code. It sees only what an operator has: the callers' log, the restore's table and the restored store.
`ReplayTest` generates histories of three segments with updates, replacements, deletions, rollbacks that keep updates, redeliveries, freezes, expiries and changes of event time.
Loads continue between the backup's pointer reads. After a replay by version or by time, both stores get every addition again and then late events, and must agree after each.

    bin/mvn -pl roost-storage -am test -Dtest=ReplayTest -Dreplay.seedCount=1200 -Dsurefire.failIfNoSpecifiedTests=false

A `roost replay` command was rejected. Its input would be a log format that no caller writes, and the lost store's own history is gone.

## What the model corrected

- 40 seeds passed at once, but 22 of 2,400 runs differed after the redeliveries. The original had refused a load id after the backup, and the restored store accepted it.
  The replay now ends by cancelling refused load ids. 2,400 runs then passed, as did 400 that replay the whole log by time.
- 33 runs failed on a rollback that had started under event time, committed after the policy was turned off, and kept a dated update. Its replay fails with an error, and the generator no longer produces it.
- A replay by time must start after the last policy change that the backup has. Otherwise undated loads meet a segment with event time, and dated ones meet a later version that has ended the earlier events. This one came from reasoning.

## Not modelled

Several loads in one version, token names, `--max-removed-share`, and the steps after another tool's copy. `BackupRestoreTest` has additions and rollbacks for the last.
