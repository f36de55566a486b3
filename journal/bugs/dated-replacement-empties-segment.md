# A dated replacement emptied a segment without allow_empty

Found by an independent model tester, on 932d20be.

**Symptom.** An export whose only id had a later removal left 0 of 999 ids, and the history said `allow_empty=true`.

**Cause.** The guard looked only at the input, and the note was derived from the result.

**Fix.** The guard also refuses an empty result, and the note needs the option.

**Not refused.** An empty result on a segment that is already empty. It removes nothing, and a refusal would make a late export's outcome depend on the order of delivery.

**Test.** `EventTimeTest.anExportEmptiesASegmentOnlyWithAllowEmpty`.
