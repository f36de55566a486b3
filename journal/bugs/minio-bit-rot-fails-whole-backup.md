# One damaged disk block on MinIO stopped all backups

Found by an independent model tester.

**Symptom.** MinIO ends the response for such an object early, or answers 503. After 30 s the whole run failed with `store_unavailable`. A restore did the same for one blob, despite `--skip-damaged`.

**Cause.** Only wrong bytes counted as damage, since the tests injected nothing else.

**Fix.** `UnreadableKeyStore` reports a key as `corrupt_data` if its reads fail for the retry timeout, a listing and [a read of another key](read-fault-discards-intact-backups.md) then succeed, and it fails once more. Backups and restores use it for all reads of the location, and backups for the store. A directory's read error, such as EIO, takes the same path.

**Remainder.** A rebuild of the catalog still fails on an unreadable pointer until that is deleted. A wrong verdict there would make an intact segment unknown to every reader.

**Cost.** 30 s for each such key, in parallel across segments.

**Test.** `BackupSafetyTest.anUnreadableObjectAffectsOnlyItsSegment`, `RestoreTest.anUnreadableBlobAffectsOnlyItsSegment`, and `MinioBitRotTest` on a real server.
