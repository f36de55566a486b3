# After a repair that lost nothing, redelivered events undid removals

Found by an independent model tester, on 932d20be.

**Symptom.** A repair republished the same ids. The consumer resumed from its offset, an old addition counted again, and a queued removal had no effect.

**Cause.** The repair's record lacked the note `roost.event_time`, so it counted as a version without a time.

**Fix.** A repair copies the note of the version whose object it publishes, and a search for later events passes over the numbers that it skipped.
After `--object`, the search jumps to the selected version, so the lost events supersede nothing and can be replayed. Searches in progress start again.
If the catalog alone knows the last version, its state is derived from its update ids and its predecessor.

**What remains.** A dated replacement whose record is lost has its time nowhere else, and an upload that never committed has no known ancestry. Both count as undated.

**Tests.** `EventTimeTest.aRepairThatLosesNothingKeepsTheEvents`, `aRepairWithAnEarlierObjectKeepsOnlyItsEvents`, `anUpdateThatOnlyTheCatalogKnowsKeepsTheEvents`, and repairs in that class's random test.

**Cost.** An event that is older than a lost record fails after a repair as it did before it, until the next export. It used to be applied without the earlier events.
