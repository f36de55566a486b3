# A retired store id survived a restore

Found by an independent model tester, in the review of [the restore guard](whole-bucket-restore.md).

**Symptom.** One reader restarted while the bucket was being restored. A bound client then got the ids of a reused version number.

**Cause.** A running reader had written the old nonce into the emptied bucket, and the restarted one adopted it. It had never seen the
original `guard/origin`, and retirement existed only in each server's memory. A running server of ca33540 had the same effect.

**Fix.** Servers share retired nonces under `members/retired-store-ids/`. The key names the origin's nonce and time, so a server that
returns from a copy retires no id of the original. A running server that meets an origin for the first time also compares it with
the time that publishers recorded for its address.

**Test.** `RetiredStoreIdTest`.

**Cost.** One more GET per server every 5 s. Servers of earlier releases themselves still accept the old id.
