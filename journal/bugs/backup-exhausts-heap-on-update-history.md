# A backup ran out of heap on large updates

Found by an independent model tester.

**Symptom.** A 2 MB segment with 90 additions of a million ids failed every backup with a heap of 512 MiB.

**Cause.** The copier read 128 versions before it looked at the length of the pack, and encoding held that pack about five times. Nothing bounded the packs of parallel segments.

**Fix.** A pack ends with the entry that takes it past 256 KiB. Each read of update ids first reserves memory by the id count in its record. Those reads, packs and objects share a quarter of the heap in `BufferLimiter`, in restores too, and the number of parallel segments follows the heap.

**Rejected.** Reserving by the length in the response: the wait would count toward the timeout of that request. Listing the lengths: a busy list has millions of these keys.

**Cost.** A restore of a pack of 0.6.0 still needs a heap of about three times its length.

**Test.** `BackupSafetyTest.largeUpdatesAreStreamedIntoOnePackEach`.
