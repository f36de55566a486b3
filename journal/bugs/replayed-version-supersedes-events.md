# A replayed version without a time superseded the replayed events

Found by a model while it extended `ReplayTest` to event time.

**Symptom.** After the backup, a list was published, got `--event-time`, and had a dated removal. The replay acknowledged the removal and kept the id.

**Cause.** The ids that a list has when it gets the policy count as added when their version was published. A replay publishes that version again, after the times of all replayed events.

**Fix.** The manual dates those ids: it empties the list, changes the policy, and adds them with the original time. Roost cannot do that itself, since only the log has that time.
A dated replacement would not do, because it also supersedes earlier additions of other ids, which the original accepted.

**Test.** `ReplayTest.aReplayedVersionWithoutATimeSupersedesNoLaterEvent`, and the generated histories, which end with late events.
