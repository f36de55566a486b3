# A store id without a fingerprint survived a restore

Found by an independent model tester, in the review of [the restore guard](whole-bucket-restore.md).

**Symptom.** A reader rewrote its id into the emptied bucket, and the restore skipped existing keys. A bound client then read a reused version number.

**Cause.** The rewritten key had no fingerprint, so nothing marked it as the original's.

**Fix.** In a restored store, a key without the fingerprint counts as copied.

**Test.** `StoreCopyTest.idThatAServerWroteIntoTheEmptiedBucketDoesNotSurviveTheRestore`.

**Cost.** One more read while the key lacks the fingerprint.
