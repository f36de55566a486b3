# A drain left an answered request's marker

Found by an independent model tester, in the review of an unreleased fix.

**Symptom.** After SIGTERM, the same request got 503 more than a minute later.

**Cause.** The writer exited before it had deleted the marker, which had no expiry.

**Fix.** A drain waits for the deletions, and markers expire. [load-start.md](../decisions/load-start.md) has the design and its cost.

**Test.** `RequestIntegrityTest.drainLeavesNoMarkerOfAnAnsweredRequest`.
