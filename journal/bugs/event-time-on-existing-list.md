# With event time on a list that had ids, a backfill added and never removed

Found by an independent model tester, on 932d20be.

**Symptom.** Id 7, which the list never had, was added at 08:00 and removed at 08:30. Both events were acknowledged, and it stayed a member.

**Cause.** To protect ids whose times nobody knows, every removal before the last undated version was ignored, for all ids.

**Fix.** Only that version's own ids count as added at its publication. [The decision](../decisions/undated-ids.md) says how a publisher tells them from the others after that version's object is gone.
Exports had the same mistake, and follow the same rule now.

**Tests.** `EventTimeTest.anUndatedVersionProtectsOnlyItsOwnIds`, `theMembersOfAVersionOfAnEarlierReleaseStayProtected`, and `LoadProtocolTest.datedLoadsMatchTheSequentialModel`.
The models of `EventTimeTest` and `LifetimeModelTest` had copied the wrong rule, and now have the one above.

**Cost.** An event before the undated version needs all updates since that version, which a writer reads once. An export before it may change at most 1,048,576 ids.
