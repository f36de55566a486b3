# A writer hedges its small writes

**Problem.** A segment's commits run one at a time, so each lost response to one of a commit's writes held all waiting additions for the
request timeout of 5 s. At 300 additions a second, three such losses within two commits filled the queue of 4,096, and callers got 429.
[Only reads were hedged](../bugs/addition-markers-block-queue.md).

**Change.** `HedgedStore` sends a PUT of up to 1 MiB again after 400 ms. The protocol already tolerates a write that is applied twice or late.

A conditional write needs care, because the first request makes its own hedge fail with 412, and the reverse.

| Outcomes | Result |
| --- | --- |
| Either succeeds | Its ETag |
| The first fails, and the hedge is known to be unapplied | The first one's failure |
| The hedge gets 412 while the first has no response, or any other pair | `UNAVAILABLE`, so the caller reads the key, as after a timeout |

Reporting `UNAVAILABLE` for every failure after a hedge is simpler, but on a store that always takes over 400 ms, a real 412 would be retried forever.

**Measured.** 12,000 one-id additions with load ids at 300 a second, to a segment of 100,000 ids. The store had 20-80 ms and lost 1% of its responses.
It shared four cores with one writer and the caller. The three builds ran alternately.

| Build | 429s | p50, s | p99, s |
| --- | --- | --- | --- |
| 0cd6bf2 | 153, 0, 0 | 5.0, 3.1, 2.2 | 13.8, 7.7, 11.3 |
| 2b6f5856, [without arrival order](write-preconditions.md) | 0, 0, 0 | 1.6, 1.8, 1.7 | 6.9, 7.4, 7.3 |
| With hedged writes | 0, 0, 0 | 1.1, 1.1, 1.2 | 2.6, 2.4, 2.1 |

The second row also includes the library's changes since 0cd6bf2.

**Remainder.** The download of a base, and the upload of an object of over 1 MiB, are not hedged.

**Tests.** `RequestIntegrityTest.updateDoesNotWaitForALostResponse` and `HedgedStoreTest`.
