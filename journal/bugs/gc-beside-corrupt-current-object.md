# A collection deleted the last good version beside a corrupt one

Found by an independent model tester, on b050df6.

**Symptom.** The current object had the right length and wrong bytes, and `gc` deleted its predecessor.

**Cause.** The collector did not read it.

**Fix.** It verifies the current object before it deletes another. [gc-deletes-last-good-version.md](gc-deletes-last-good-version.md) has the design and its cost.

**Test.** `GarbageCollectorTest`.
