# A writer survived an `OutOfMemoryError` and never published again

Found by an independent model tester, on b050df6.

**Symptom.** After its heap was exhausted, a writer passed `/healthz` and failed every load. Once, 12 published additions got `internal`.

**Cause.** The store client closes its connection pool after any `Error`, and the writer caught the error and went on. Also, only a `RuntimeException` after the swap became `outcome_unknown`.

**Fix.** The writer exits when its heap is exhausted, as readers do. Creating a new pool was rejected: the error can strike any thread, so other state may be broken too.
An `Error` after the swap is an unknown outcome. Commands keep running to report it, because the JVM's exit code, 3, would mean `conflict`.

**Tests.** `.ci/checks/writer-memory` and `UpdateBatchTest.anErrorAfterTheSwapWasSentIsAnUnknownOutcome`.

**Cost.** Every load in progress on that writer must be repeated, and the writer needs a supervisor.
