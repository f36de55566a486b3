# Retries multiply a CPU overload (open)

The project's earlier runs recorded it on b4ced8b.

**Symptom.** At 12,000 cold checks/s, three one-core readers got 60,000 attempts/s. Cached checks took over 4 s, and recovery took 15-20 s.

**Cause, by reading.** `RetryBudget` lets each client send 20,000 delayed retries a second without a token.

No fix has been attempted. `test_retries_do_not_multiply_an_overload` in `tools/known-issues` shows it.
