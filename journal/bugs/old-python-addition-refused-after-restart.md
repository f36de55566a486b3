# An addition of b050df6's Python client was refused in an upgrade

Found by an independent model tester, in the review of an unreleased fix.

**Symptom.** While its writer restarted, `add_ids` got `segment_not_found` on a segment that had once been deleted.

**Cause.** The new writer had no proof for that client's read of a start version, and returned one before the deletion.

**Fix.** A new process accepts a version that both the wall clocks and the store's clock call older. [load-start.md](../decisions/load-start.md) has the design and its cost.

**Test.** The tester's script, and `LoadStartTest.newProcessReplacesAnOldVersionAfterAnOutage`.
