# A rollback under a policy exceeded the memory budget

Found by an independent model tester, on b050df6.

**Symptom.** A rollback of a segment of 2 billion ids failed with `OutOfMemoryError` while the writer replaced another.

**Cause.** It reserved memory for its target, and the policy check then downloaded the current version as well. A policy that was set during a replacement did the same.

**Fix.** A rollback counts the removed ids while it streams the current version, in the 64 MiB that all verifications of a process share. A replacement reserves at the moment of the download, instead of
predicting whether a guard will need it.

Reserving both objects for the rollback was rejected. It would wait for a slow upload of another segment while its own segment's additions queue behind it.

**Test.** `BaseMemoryTest`.

**Cost.** That download has 16 requests in flight instead of 32. Its time was not measured.
