# An incremental backup lacked new start records

Found by an independent model tester.

**Symptom.** A load got `conflict` on an idle segment. After an incremental backup and a restore, its repeat committed and dropped an unsubscribe.

**Cause.** A start record is written without a change of the pointer, and the backup skipped a segment by its pointer's ETag.

**Fix.** Each run lists every segment's start records, abort records and retention marker. A full backup also keeps those of the previous copy that the store has lost.

**Cost.** A listing for each segment. See [the decision](../decisions/durable-key-kinds.md).

**Test.** `BackupSafetyTest.copiesTheStartRecordOfAnIdleSegment`, `DamageMatrixTest.damageOfTheStore`.
