# One corrupt head disabled a whole location

Found by an independent model tester.

**Symptom.** Every backup and restore failed on the checksum of `backup-head`, although all manifests were intact.

**Cause.** The head was the only list of the manifests.

**Fix.** A missing, corrupt or unreadable head is rebuilt from the blobs, with a warning. The first 13 bytes tell a manifest from a pack or an object, and a manifest is written after everything that it names. A restore does this in memory. A backup deletes the damaged head and creates a new one, which fences earlier runs.

**Rejected.** A second copy of the head: it can be stale, and locations of 0.6.0 have none.

**Cost.** One ranged read for each blob, only after such damage.

**Test.** `BackupSafetyTest.findsTheBackupsOfALostHead`, `MinioBitRotTest`.
