# A repeat was acknowledged although its object was missing

Found by an independent model tester, on b050df6.

**Symptom.** A backup was copied while a load committed, so it had the load's record but not its object. After the restore, the repeated job exited
with 0 and uploaded nothing, and queries of the segment failed.

**Cause.** A load id in the history counted as proof that its ids are stored.

**Fix.** A load that did not upload its version itself verifies every byte of the current object before it is acknowledged (`PointerTransaction`,
`ObjectVerifier`). The current object is the right one, because the load's own may have been collected. If it is missing or corrupt, the outcome is unknown
until the segment is repaired, and the message names the object.

`corrupt_data` was the first choice of code. It would say that the load is not published, which becomes false once someone restores the object.

It cannot be narrower by checking the load's own object instead. An acknowledgement promises that readers serve that version or a newer one, and they serve
only the current one. A replacement of the damaged object also undoes the load. A tombstone has no object, and needs no check.

**Test.** `RepeatAfterRestoreTest.noRepeatIsAcknowledgedWhileTheCurrentObjectIsUnreadable`.

**Cost.** A repeat, or a batch of repeated additions, downloads the current object once. All such downloads of a process share 64 MiB.
