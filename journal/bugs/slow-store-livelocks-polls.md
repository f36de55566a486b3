# On a slow store, a reader that was stale once stayed stale

An independent model tester found it before a release. At a latency of 650-700 ms, a reader refused every check after one outage of 3 s, although 0.6.0 recovered at 850 ms.

A stale reader reads [the witness](head-and-guard-restored.md), the guard and the head in turn, and dated the poll before all three. So the poll was over 1,900 ms old when it ended, and the next one needed the witness again.
The poll is now dated after the witness, which proves no version. Why c21514fb still recovered at 700 ms was not established.

**Test.** `VersionResolverTest.aSlowWitnessDoesNotKeepAStaleCatalogStale`.
