# After nine publishes a Python client missed the loss of its own unsubscribe

**Found by** an independent model tester, on 0.6.0. A restore of disks lost an addition. After nine more publishes, the client read the id as absent instead of raising `version_expired`. The manual listed this as a limit.

**Cause.** The client kept the eight highest versions of a segment and dropped the others unproved. It also ignored a publish whose number was below the highest.

**Fix.** [Proofs in separate requests](../decisions/last-seen-proofs.md). Every acknowledged version stays until a server has found its tag in the history.

**Tests.** `test_a_client_that_only_publishes_keeps_few_versions_and_every_loss`, `test_one_lost_version_among_many_fails_every_query`.

**Cost.** One request to the writer for every 32 versions that no query has read.
