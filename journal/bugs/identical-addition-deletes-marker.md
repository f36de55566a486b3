# An answered request deleted the marker of an identical one

Found by an independent model tester, in the review of the [markers](../decisions/load-start.md#repeats).

**Symptom.** Two callers sent the same addition without a load id, and one lost its response. After a removal, its copy added the id back.
Removals, replacements, rollbacks and deletions were applied twice in the same way, whichever of the two requests came first.

**Cause.** Identical requests shared one marker, and the first received response deleted it.

**Fix.** A request that finds another's marker writes a secondary one under a unique key, and every request lists those (`RequestMarkers`). A response deletes only
its own marker at once. The others that it saw go a minute later, because it may have been the retry for which they stayed.

| Alternative, rejected on reading | Why |
| --- | --- |
| Keep the shared marker for a minute | A double click, a removal and a new addition would be refused, although every response arrived |
| A list of requests in the one marker | A DELETE has no condition, so it can erase a new entry |
| Only unique keys | Writers of 11b557a would not see them, and concurrent requests need the first key to agree on a load id |

A writer's identical additions with one start version share a marker, or a stream of them would list thousands. A request that takes its load id from
a secondary marker alone writes its own only before a commit or an acknowledgement. Otherwise overlapping requests could pass a failed load id on without end.

**Tests.** `RequestIntegrityTest.copyAfterAnAnsweredDuplicateAddsNoIdBack`, `copyAfterAnAnsweredDuplicateUndoesNoLaterLoad`,
`answeredRequestKeepsTheMarkerOfALaterDuplicate` and `concurrentAdditionsShareAMarkerUntilAllAreAnswered`. On two real writers, 11b557a applied
10 of 10 copies and the fix none, on the test store and on MinIO.

**Cost.** A LIST for each request without a load id. For a minute after a successful retry, a deliberate identical request still counts as a repeat.
Twelve callers that added and removed four ids for 45 s got 5 unknown outcomes in 162 requests, against 5 in 148 before.

**Not covered.** A DELETE that the store applies late, after its retry, can remove the first marker of a later identical request.
