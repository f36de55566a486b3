# A dated replacement committed after its final refusal

Found by an independent model tester, on 932d20be.

**Symptom.** A copy of a replacement that had got 422 on a missing segment published once the segment existed. A copy of one that had got 409 with `base=0` undid a later deletion.

**Cause.** Dated replacements had their own commit loop, which recorded no start. And no refusal at version 0 was recorded, because other loads conflict with every later version.

**Fix.** They call `startLoad` and share the loop of rollbacks and deletions, with their own rule for a newer base. Their refusals are recorded at version 0 too.

**Tests.** `EventTimeTest.aRefusalOnANewSegmentIsFinal` and `aConflictWithBaseZeroIsFinal`. `LoadProtocolTest.datedLoadsMatchTheSequentialModel` failed for 20 of 60 seeds on 932d20be, for this and the other dated bugs.

**Cost.** One start record for a replacement with a load id. Over HTTP, a deletion after the first attempt's arrival now ends the load, as it did for the command.
