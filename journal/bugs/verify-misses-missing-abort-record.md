# `verify` missed a missing abort or start record (fixed for aborts)

Recorded as the remainder of [another fix](verify-passes-damaged-update-ids.md), whose bug an independent model tester had found.

**Symptom.** After the loss of such a key `verify` passed, and a repeat of the load counted as new.

**Cause.** We had assumed that nothing names these records. But the pointer's Bloom filter has two bits of each aborted load id, and is written after the record.

**Fix.** `verify` clears the bits of every listed record's load id, and reports those that remain. `repair --from` restores the record. Without a backup the load id is unknown, so the repair declares the loss under a key of its own, with a warning; such a record accounts for two bits.

**Remainder.** Other aborts can cover both bits: for 1% of the records after 100 aborts in a segment. One of several records of a load id is covered by the others.

A start record is the only write of a load that has not uploaded yet. A store that lost it has exactly the keys of one in which that load never started, so `verify` gets the same replies.
A second copy would add a PUT to every load with a load id, and a count in the pointer would make each start compete with the swaps.

**Tests.** `RepairFromBackupTest.verifyReportsAMissingAbortRecord` and `DamageMatrixTest`; `BackupKnownIssuesTest.expectedFailureVerifyReportsAMissingStartRecord`.
