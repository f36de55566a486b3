# The store id survived a restore if a writer saw the emptied bucket

Found by an independent model tester.

**Symptom.** A bucket was emptied while a reader and a writer ran, and then restored with `mc mirror`. A bound client that had seen id 7 in
version 2 got false from the new version 2. A reader whose endpoint had another spelling than the publishers' did the same without a writer.

**Cause.** The writer created `guard/conditions` again, and the servers stored their old id with the new fingerprint. The restore skipped both newer keys, so
no later server saw a copy.

**Fix.** The confirmation of a restore retires whatever id is stored. It also [skips the lost numbers](whole-bucket-restore.md), which protects unbound clients too.
A copy at a new address keeps its id unless `--restored` is passed, since it may have served clients for months.

**Test.** `StoreCopyTest.confirmationRetiresAnIdThatTheRestoreLeftInPlace`.

**Cost.** Clients that bound between the restore and its confirmation must restart too.
