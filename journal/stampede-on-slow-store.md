# On a slow store, every reader reads a new hot version itself (open)

The project's earlier runs recorded it, and an independent model tester reproduced it on b050df6.

**Symptom.** With data reads of 0.8 s, four readers read a new version about six times.

**Cause.** A reader waits only 600 ms for the first replica's read, whatever the store's latency (`FillTransport`).

No fix has been attempted. `test_the_fleet_reads_a_new_version_from_a_slow_store_about_once` in `tools/known-issues` shows it.
