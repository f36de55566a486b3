# Late events exhausted the writer's heap

Found by an independent model tester, on 932d20be.

**Symptom.** After 20 additions of a million ids, 64 concurrent late events ended the writer with `OutOfMemoryError`.

**Cause.** Each request decoded up to 128 updates at once, whatever their size, and outside every budget.

**Fix.** One semaphore for the process admits reads by the ids that their records count, 4 Mi in all. Concurrent requests [share a pass](late-event-backlog-stalls-writer.md).
An export keeps its later ids in bitmaps, and no longer copies them into arrays.

**Test.** `LateEventTest.aSearchDecodesFewLargeUpdatesAtOnce`.

**Cost.** Updates of a million ids are read two at a time. An export's bitmaps are still outside `MemoryBudget`, but are as compact as a segment of the same ids.
