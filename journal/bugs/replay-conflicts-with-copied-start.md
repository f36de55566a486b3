# A replay got `conflict` for a load that spanned the backup

Found by an independent model tester, as a regression of [the binding of bases to start records](conflicted-load-commits-with-base.md).

**Symptom.** A replay by version, with the original load id and the current version as its base, got 409 for removals that had started before the backup and committed after it. The manual allowed no new load id.

**Cause.** The backup holds such a load's start record, to which the replay's base is lowered.

**Fix.** The procedure was wrong: it now sends such a load again with a new load id, as the error advises. The conflict also ensures that a redelivery of the original id publishes nothing. No code changed.

**Rejected.** Ignoring start records from before a restore, or omitting them from backups: a load that got `conflict` leaves the same record, and could then commit (P13). Passing later versions from the recorded start, as the original did: two loads on one base could both win (P3).

**Cost.** One more request for such a load, and its redelivery gets `conflict` instead of its version, as after a replay by time.

**Test.** `ReplayTest.aLoadThatSpansTheBackupIsReplayedAndItsRedeliveryChangesNothing`, for a removal, and for a rollback, which needs no new id.
