# Hedges of batches repeat store reads

Found by an independent model tester, in the review of [the hedge for batches](one-slow-reader-fails-java-checks.md).

**Symptom.** With little store bandwidth or overloaded CPUs, four healthy readers read cold segments 1.09-1.34 times, against 1.00-1.04 on 9157ec8. No batch failed in those runs.
With a saturated store link, on shared cores, 129 of 1,008 batches failed against 95, which the tester judged inconclusive.

**Cause.** A part with many page reads outlasts 400 ms, while the one-byte probes of the store are fast. So a healthy peer counts as slow.

**Removed** with `SlowPeerDetector` (1deeb879); the ratio was not measured again. The hedge had stayed until then because without it one slow reader failed 11 of 80 batches beside healthy ones.

**A possibly related run.** With store reads of 0.8 s, on cores that five other reproductions shared, one reader of four once read a new version 2.9 times.
On idle cores, six runs each of d4ba9bb and 9157ec8 stayed within twice. The cause is unknown.
