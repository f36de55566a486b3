# Large cold batches were admitted and then timed out

**Found by** the project's own earlier notes, on b4ced8b. 31 of 36 shuffled batches of 10,000 ids on three 512 MB operands
ended as `reader_unavailable`, instead of an answer or a refusal. On ca33540, 12 of 12 did.

**Cause.** One such batch reads 0.9-1.2 GB, and took 4.6 and 9.0 s alone on three readers that shared four cores. Clients
gave it the 5 s of a single check, and then cancelled it. No admission rule could have made it fit.

**Fix.**

- The Java client still starts attempts for 5 s, but waits up to 60 s for the reply to a batch of over 1,000 ids times
  operands. Pings still detect a silent reader. A timeout that the caller sets applies to the whole call, as before.
- The Python client keeps `check_timeout` for the first attempt. After a read timeout, a batch of over 100 ids gets twelve
  times that on a reader that answers `/healthz`. The first version had no such probe, and an independent model tester
  showed that two paused readers then failed a batch after 65 s, beside a healthy one.
- A forwarded part waits for admission for 45 s instead of 10 s. With the longer timeout alone, 2 of 24 batches were
  refused by `forwarded_batch_reads` after 11 s of work.

Afterwards two rounds of 12 simultaneous batches each had 7 answers, 5 refusals before any read, and no timeout.

**Tests.** `RoostClientTest.largeBatchOutlastsOnlyTheDefaultCheckTimeout`,
`AdmissionQueueTest.forwardedPartOfABatchOutwaitsSeveralLargeOnes` and `test_batch_timeouts.py`.

**Cost.** With default settings, a large batch can block its caller for a minute. Cold batches are no faster.
