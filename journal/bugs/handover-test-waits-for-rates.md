# `HandoverTest` waits for saved rates before a crash (no bug)

**Found by** a model's audit of test bounds that were loosened after a failure (9a9cfbb).

**Assessment, by reading.** The test probes each segment on one reader only, and used to stop that reader at once. Readers report
every 400 ms, so no survivor could know of the last probes, and the same holds for a crashed planner's unsaved rates. Rates are
hints: losing them costs a miss, and no promise covers them. The wait supplies the test's precondition, and every segment must still be loaded.

The wait does hide whether reported but unsaved rates are handed over. `rollingRestartCausesNoMiss`, which has no such wait, and
`PlannerTest.announcesTheSegmentsThatNoSaveHasWhenAHandoverStarts` cover that. The test is unchanged.
