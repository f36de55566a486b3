# A record in a version gap overwrote the key of a replayed addition

A model's review of [skipped version numbers](whole-bucket-restore.md) suspected it, and an independent model tester found it too.

**Symptom.** A restore needed `repair --object`, and its additions were replayed with their own load ids. Redelivered 39 hours later, all 30 were applied again and put removed ids back.

**Cause.** The repair's gap covers versions that have records. A collection that finds no `keyed-versions` writes keys from the newest version to the oldest, and it read those records too.
So each key named the skipped version, which look-ups ignore, and the load id was forgotten when its index block expired.
The first run on real processes missed it, because a collection between the repair and the replay gives the harmless order.

**Fix.** The collector skips the versions in a gap. `verify` and `repair` had the same mistake: they accepted a key under `loads/` that named such a version, as a backup during the replay can hold.

**Tests.** `VersionGapTest.recordInAGapDoesNotOverwriteTheKeyOfAReplayedAddition` and `loadKeyThatNamesARecordInAGapIsReportedAndRepaired`.

**Cost.** None. Keys that were already overwritten need [the upgrade step](../../CHANGELOG.md#050).
