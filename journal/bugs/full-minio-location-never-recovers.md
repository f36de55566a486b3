# A full MinIO location never took a backup again

Found by an independent model tester, as the remainder of [an earlier fix](full-backup-location-never-recovers.md).

**Symptom.** One run filled the disk. Every later one failed at its first write, after 30 s.

**Cause.** A run frees space only after a write was refused for good, and MinIO answers 507, which counts as transient.

**Fix.** A 507 for a write also makes a failed run free the space. It stays transient for every other caller, since a load should outlast a short lack of space.

**Cost.** The run that fills the location retries for 30 s first. In the tester's case it freed 24 MiB, and the next three runs succeeded.

**Test.** `BackupSafetyTest.aLocationThatReportsAFullDiskAsATransientErrorIsFreedToo`.
