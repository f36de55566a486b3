# The repeat of a published dated freeze was refused

Found by an independent model tester, on 932d20be.

**Symptom.** A freeze with `as_of`, `expect_rows` and a load id published. Its repeat got 422, although the list had been replaced.

**Cause.** A repeat does not evaluate the query, and took the original version's cardinality as its row count. A dated version also holds the effect of later events.

**Fix.** The repeat of a dated freeze, and its dry run, skip the comparison. The attempt that published has passed it.

**Rejected.** Recording the row count: earlier versions lack it, and a repeat with another `expect_rows` would again be refused for a load that has published.

**Test.** `SegmentEndpointsTest.aRepeatedDatedFreezePassesItsRowCountAfterALaterEvent`.
