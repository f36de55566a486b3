# A late removal counted as an addition, and blocked later exports

Found by an independent model tester, on 932d20be.

**Symptom.** After a removal event that an export had superseded, the next export needed `--allow-removals`, although nothing had ever been added.

**Cause.** A version that applied no event had the summary `+0:…`, and any summary with a plus sign marks an addition.

**Fix.** That version's summary is `-0:…`. It still counts as an addition if one of its requests adds.

**Rejected.** Reading `+0` differently. The links of stored versions rely on each record's kind, so the index of combined load ids could have missed those versions.

**Test.** `EventTimeTest.aSupersededRemovalIsNoAddition`.
