# An incremental backup skipped a segment that had lost versions

Found by an independent model tester.

**Symptom.** A pointer went back to the copy of the previous backup, and the catalog was rebuilt. The backup exited with 0 and moved `replay_from` past an acknowledged unsubscribe that it lacked.

**Cause.** A segment was skipped if its pointer had the previous ETag and the catalog showed no later version. An unknown entry and a missing catalog both read as version 0.

**Fix.** The shortcut is gone. Every pointer passes `PointerVerifier` in every run.

**Rejected.** Taking the shortcut only with a complete catalog. It would have left two other bugs, since policies, cancellations and start records never reach the catalog.

**Cost.** Requests for each unchanged segment. See [the decision](../decisions/durable-key-kinds.md).

**Test.** `BackupSafetyTest.reportsAPointerThatWentBackToThePreviousCopy`.
