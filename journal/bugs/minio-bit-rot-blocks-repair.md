# An object with a damaged disk block on MinIO could not be repaired

Found by an independent model tester.

**Symptom.** `repair` and `repair --object` failed with `store_unavailable`, although the previous version and the update were intact.

**Cause.** Only `corrupt_data` made an object count as damaged.

**Fix.** The repair reads objects through [`UnreadableKeyStore`](minio-bit-rot-fails-whole-backup.md). A recomputation writes only the bytes that the record's checksum names, so a wrong verdict loses nothing. Otherwise the repair fails and lists the objects, and only `--object` replaces the version.

**Remainder.** A publish over such an object still fails until the repair. An unreadable pointer, settings key or load key must still be deleted first.

**Test.** `ObjectRecomputerTest.recomputesAnUnreadableObjectAndSkipsAnUnreadableBase` and `replacesAnUnreadableObjectOnlyOnRequestAndNeverInAnOutage`, `MinioBitRotTest`.
