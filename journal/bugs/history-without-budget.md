# History requests had no budget

**Found by** an independent model tester, by reading. It was not reproduced on a running writer.

**Cause.** Only `--max-loads` limited them. 128 requests could take every load slot, start 64 store reads each, and each hold
1,000 records of up to 192 KiB.

**Fix.** `HistoryBudget` admits 48 requests, runs 4 at a time, and charges each record's notes to a shared budget of
32 Mi characters as it is read. A page that exceeds the budget alone is `invalid_argument`, and otherwise `overloaded`.
Returning a shorter page was rejected: Python's `get_history` follows no cursor, and would omit versions silently.

**Test.** `HistoryBudgetTest`.

**Cost.** A page of 1,000 records that average over 33 KB needs a smaller `limit`. A response is not charged while it is
encoded and sent.
