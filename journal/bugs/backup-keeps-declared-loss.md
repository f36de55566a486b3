# Backups kept a declared loss after its repair

Found by an independent model tester.

**Symptom.** A repair declared update ids lost, a full backup ran, and `repair --from` restored them. Later backups exited with 0, but their restore refused a late unsubscribe that the original accepted.

**Cause.** Packs of records and update ids were reused as immutable, although a repair can replace its own substitutes: declared losses and reconstructed records. A full backup also preferred a declared loss to the previous copy's ids.

**Fix.** While it verifies those packs, a backup collects their substitutes and reads each from the store. If one has changed, it copies the segment's versions again. Where the store declares update ids lost, it takes them from the previous copy.

**Rejected.** A new epoch for such a repair: an interruption between the key and the pointer would lose the signal.

**Cost.** Each backup decodes the records that it reuses, and reads one key for each substitute. Not timed.

**Test.** `BackupSafetyTest.copiesALostKeyAgainOnceItIsRepaired` and `aFullBackupKeepsTheCopyOfUpdateIdsThatWereDeclaredLost`.
