# The replay gave a frozen audience other ids

Found by an independent model tester.

**Symptom.** During a backup, an audience was frozen and its operand was then replaced. The backup had the new operand but not the audience, and the replayed freeze succeeded with the new ids.

**Cause.** Segments are copied at different times, and only their current objects. The version that the freeze had read was in no backup, and the manual let the replay read whichever was current.

**Fix.** Two parts:

- After its segments, a backup reads the catalog again and copies each segment that has been frozen since its copy (`FreezeCopier`). That copy can be the operand of another freeze, so it makes up to four passes.
- The manual pins each operand to the freeze's `source_versions`. If the backup lacks that version, the replay fails with `version_expired` and publishes nothing.

Pins alone would have made every freeze during a backup unrecoverable, if it excludes a list that changes twice a second.

**What remains.** A freeze needs its ids from an export if it read an operand before that operand's copy and finished after the backup's last pass, or if it pinned an older version itself.
No backup of current versions can hold that input. The passes also need a usable catalog.
A job that repeats a replayed freeze with its unpinned query gets `invalid_argument`, since the load id now has another query.

**Tests.** `ReplayTest.aFreezeDuringTheBackupKeepsItsIds` and `aReplayedFreezeOfAVersionThatTheBackupLacksFails`.

**Cost.** One more catalog read for each pass, and a pointer read for each segment that changed during the backup. A segment that is copied twice leaves its first blobs to the next run's cleanup.
