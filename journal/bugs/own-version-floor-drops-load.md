# A load's own version floor counted as a policy change

Found by an independent model tester, in the review of [the drop after a policy change](python-refusal-behind-balancer-commits.md).

**Symptom.** On a restored store, a segment's first replacement was dropped if its caller had half-closed the connection. A repeat committed.

**Cause.** The load adds the version gap, which rewrites `settings/`. The check took that write for a policy change.

**Fix.** It drops no load while the pointer has a gap and no version after it.

**Test.** `RequestIntegrityTest.abandonedFirstLoadAfterARestoreCommits`.

**Cost.** One more pointer read before a drop. A policy change after the gap's write [drops no load](restored-store-publishes-refused-load.md). A load that rewrites missing settings can still drop itself.
