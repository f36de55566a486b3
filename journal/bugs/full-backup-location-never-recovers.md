# A failed run filled a location for good

Found by an independent model tester.

**Symptom.** A run exhausted a volume. Later runs needed a few KiB, but could not even write the head.

**Cause.** Blobs were deleted only after a complete run, and every run begins with a write.

**Fix.** Each run keeps `backup-reserve`, of about 16 KiB. If the location refuses a write, the run deletes the reserve, marks all incomplete runs as discarded in the head, and deletes their blobs and the backups beyond `--keep`. A run that cannot write its first head deletes the reserve too. A failed write to a directory no longer leaves its temporary file.

**Rejected.** Deleting without the head's mark: a later run may be reusing those objects. Never reusing them: an interrupted first backup would start over.

**Remainder.** A location that 0.6.0 has already filled needs a few KiB freed once. An S3 server that reports a full disk with a 5xx status [other than 507](full-minio-location-never-recovers.md) looks like an outage, and nothing is deleted.

**Cost.** One write for each run.

**Test.** `BackupSafetyTest.aFullLocationRecoversFromTheRunThatFilledIt`.
