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
- With the longer timeout alone, 2 of 24 batches were refused by `forwarded_batch_reads` after 11 s of work. So a forwarded
  part waited for 45 s instead of 10 s, which [made small batches time out](overload-ends-as-timeout.md). The limit is 10 s
  again, and during its first 40 s a large batch sends a refused part again.

Afterwards two rounds of 12 simultaneous batches each had 7 answers, 5 refusals before any read, and no timeout.

**A regression.** After its first 5 s a Java batch started no attempt, so it failed if its reader was paused: 3 of 3 batches did,
beside a healthy reader. Failovers now start until the reply's deadline, and the same three were answered.

**Two limits that cannot be restored.**

- A timeout of 5 s for every batch. A valid batch can need longer than that on an idle fleet, so it would be admitted and then
  time out. The longer wait applies only while a reader answers pings, and backoffs still end after 5 s.
- That an admitted batch is never refused. Its coordinator cannot reserve capacity on its peers, and any number of coordinators
  may choose the same peer. So a part's wait has no bound, and the batch must end in a refusal or a timeout. It gets the refusal,
  which has a retry hint.

**Tests.** `RoostClientTest.largeBatchOutlastsOnlyTheDefaultCheckTimeout`, `HedgedCallTest.failsOverUntilTheReplyDeadline`,
`CheckEngineTest.largeBatchSendsARefusedPartAgain` and `test_batch_timeouts.py`.

**Cost.** With default settings, a large batch can block its caller for a minute. Cold batches are no faster.
