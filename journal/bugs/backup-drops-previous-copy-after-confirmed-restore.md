# A confirmed restore made backups drop the copy of a damaged segment

Found by an independent model tester.

**Symptom.** After `rebuild-catalog --restored`, each backup omitted a damaged segment. The seventh deleted the last object from which it could have been recomputed.

**Cause.** A new version floor discarded all previous copies. That was meant only to allow lower versions. A corrupt latest manifest had the same effect.

**Fix.** Each copy records the floor under which it was taken, and only the check for lost versions depends on it. A damaged segment keeps the newest copy, in any kept manifest, whose blobs all verify.

**Rejected.** Using the manifest's floor. The kept copy would then bind in the next run, and a segment that was repaired to a lower version would be refused.

**Cost.** 8 bytes of the manifest for each segment.

**Test.** `BackupSafetyTest.aDamagedSegmentKeepsItsCopyAcrossAConfirmedRestoreUntilItIsRepaired` and `aDamagedSegmentKeepsAnOlderCopyIfTheLatestManifestIsCorrupt`.
