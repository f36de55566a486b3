# `repair --from` ignored the backup's history if the pointer was damaged too

Found by an independent model tester; 0.6.0 has it too.

**Symptom.** With the pointer and one recent record damaged, the repair exited with 0 and gave that version a lost record, although the backup had it. A redelivered addition then put a removed id back. With all keys of the segment gone, no command restored it.

**Cause.** A repair takes only the versions that the backup shares with the store, which may itself have been restored. Only the pointer could show that. The damage matrix damages one key at a time, so it missed this.

**Fix.** The store's records and the catalog's entry show it too. A version without any record counts if it follows a shared one, and the store has used that number or a later one without a gap between. The backup's records also replace those that a catalog rebuild has reconstructed. All that precedes the recomputation of the object and the new pointer.

A substitute for lost settings had also turned event time off. It now keeps it if the latest version has a time, with or without a backup.

**Rejected.** Taking the backup's policy and abort filter: both may have changed since, and the substitute is stricter. Taking every record of the backup: after a restore, that would bring back versions that the replay has renumbered.

**Test.** `RepairFromBackupTest`. The tester's four variants and the control pass.
