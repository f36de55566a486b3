# A minute of failed reads deleted every earlier backup

Found by an independent model tester, as a regression of the fixes for [a corrupt head](corrupt-backup-head-disables-location.md) and [bit rot](minio-bit-rot-fails-whole-backup.md).

**Symptom.** While the location truncated all response bodies, a backup replaced the intact head with one that named no manifest, deleted three intact backups and exited with 0. `restore --skip-damaged` skipped an intact segment.

**Cause.** A key counted as damaged if a listing and the read of a missing key succeeded, and neither has an object's body. The head's rebuild then took each unreadable blob for something other than a manifest.

**Fix.** `UnreadableKeyStore` must also read the content of another key, one of the four smallest of the first page. That is still no proof, so a backup also stores no rebuilt head while an unreadable blob may be a manifest, that is, unless an intact manifest names it. A rebuilt head thus loses no backup, even if the old one was intact.

**Rejected.** Failing on every unreadable blob: a damaged head and one damaged pack would disable the location. Counting such blobs as manifests: they would displace real ones under `--keep`.

**Remainder.** A fault that lasts for the retry timeout and spares the probed keys still looks like damage. A backup then copies that data again or reports the segment, and `restore --skip-damaged` skips it.
For those 30 s the replies are the same, so the skip stays. It is no longer final: `roost repair NAME --from` restores a segment of which a restored store has no trace (`RepairFromBackupTest.aRepairAddsASegmentThatTheRestoreCouldNotRead`). It needs the version floor, without which later numbers could be used again.

**Cost.** A listing and up to four reads for each unreadable key. After the loss of the head and of a manifest, the operator must delete that manifest.

**Test.** `BackupSafetyTest.failedReadsOfIntactKeysChangeNothingAtTheLocation` and `aRestoreSkipsNoSegmentWhileNoKeyIsReadable`.
