# Large cold batches are admitted and then time out (open)

The project's earlier runs recorded it on b4ced8b.

**Symptom.** 31 of 36 shuffled batches of 10,000 ids on three 512 MB operands ended as `reader_unavailable`, instead of an answer or a refusal.

**Cause.** Not traced.

No fix has been attempted. `test_an_admitted_cold_batch_does_not_time_out` in `tools/known-issues` shows it.
