# A republished version hid all earlier ones from the recomputation

Found by an independent model tester.

**Symptom.** After a repair that had skipped a number, `repair --from` could not use a backup from before it, and advised deleting the segment.

**Cause.** The parent of a repair's version was taken to be the previous number, which has no content.

**Fix.** The recomputation follows the note `copy_of`, and still requires the same checksum.

**Test.** `ObjectRecomputerTest.followsARepairsCopyOverTheNumberThatItSkipped`.
