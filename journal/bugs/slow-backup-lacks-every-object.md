# A slow backup held no object of a busy segment

Found by an independent model tester.

**Symptom.** `mc mirror` took 12 minutes beside a writer with `--retention 10m`, and exited with 0. The copy had no object of a segment that got an addition every 5 s.

**Cause.** The tool listed the objects long before it fetched them. By then they were collected, and their successors were not in the listing. The manual did not say how to take a backup.

**Fix.** It now requires a retention that outlasts the copy, and says how to test a backup. The store gives Roost no sign that a copy is in progress, so a backup that ignores this still fails.

**Test.** The tester's script passes with `--retention 1h`. No code changed. The remainder has had no test since 8807a26b, and `roost backup` avoids it.
A copy only lists and reads, which changes no response that a collector gets, so only a collector that deletes nothing could avoid it.

**Cost.** Replaced versions take space for that long.

[`roost backup`](../decisions/backup-and-restore.md) has no such limit, and its tests replaced the one named here.
