# Python's freeze ignored a lost last-seen version

Found by an independent model tester.

**Symptom.** A client had passed a saved version to `record_versions`, and a restore had lost it. Its queries were refused, but `freeze_query` published an audience from an older version.

**Cause.** A freeze sends its expression unchanged, because a repeat of its load id needs the same text, and a writer reads the current versions anyway.

**Fix.** Before a freeze, the client compares each unpinned operand's recorded version with its current one, and reads its record if a gap may lie between. Versions from responses need no check, since a restore changes the store's id.

**Found in review.** The first version refused only a skipped number. A backup that was copied during loads also leaves lost versions outside a gap, so now any lost record is refused.
It also read every recorded version's record, so a missing old one failed the freeze without any restore.

**Tests.** `test_a_freeze_refuses_a_recorded_version_that_was_lost` and `test_a_freeze_checks_only_recorded_versions_before_a_gap`.

**Cost.** One request for each such operand, two across a gap, and none without `record_versions`.
