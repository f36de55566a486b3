# `verify` and `repair` ignored update ids

Found by an independent model tester.

**Symptom.** With a corrupt or missing key under `updates/`, `verify` passed and `repair` printed `intact`, while every earlier-dated event got `corrupt_data`.

**Cause.** Both read only records and load keys.

**Fix.** Both follow `HistoryKeyKind`, and so also read update ids, start and abort records and the retention marker. `repair --from` restores them from a backup, up to the latest version that it shares with the store. Without one, the repair raises the marker over ids that a collector erased, and puts a record of the loss in place of other missing ids and of corrupt start and abort records. A later `--from` replaces that record. Corrupt ids are overwritten only from a backup.

**Rejected.** Raising the retention marker past lost ids: the collector would erase all earlier ones, which no backup could undo.

**Wrong guess.** The first repair told the operator to delete a corrupt abort record. `AbortTest` failed, and showed that this lets the cancelled load commit.

**Remainder.** Nothing in the store names a start record, so `verify` [cannot see that one is missing](verify-misses-missing-abort-record.md).

**Cost.** One more read for each update within the retention.

**Test.** `HistoryDamageTest`, `DamageMatrixTest.damageOfTheStore`.
