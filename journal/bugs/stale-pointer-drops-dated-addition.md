# A slow pointer read made a writer drop an addition that it acknowledged

Found by an independent model tester, on 932d20be.

**Symptom.** A list was deleted and created again while one read of its pointer was slow. A later dated addition got 200, and its version lacked the id.

**Cause.** The slow response replaced the cached pointer. The search for later events used it, and dropped the addition for good because of an event of the deleted list.

**Fix.** A search remembers its original events and the undated version that it started from. It starts again if that version differs at the commit, or a repair has undone versions.
The cached pointer only decides whether to search early, and the search reads its own.

**Rejected.** Keeping the cached pointer monotonic. A repair or an undated version between a correct search and the commit would still have dropped the event.

**Test.** `EventTimeTest.aSlowPointerReadFromBeforeADeletionDropsNoEvent`.

**Cost.** One pointer read for each group of late updates.
