# `name@latest`

**Problem.** A send must skip every unsubscribe that was acknowledged before a batch's check, and a plain check may be 2 s old. The Python recipe
[read the history from a writer](../bugs/send-misses-acknowledged-unsubscribe.md) for each batch, which needed the publishing token. The Java recipe asked for the next version in a loop, and
[waited 2 s after a restore](../bugs/java-send-recipe-stale-across-gap.md). Both inferred a fact that the pointer states.

**Design** (d46e5d67, 00394c52). The request waits for a pointer read that was sent after it arrived, and then resolves as a minimum of that version. It shares the reads, and their limit
of 20 a second for a name, with `@>=N`. A request that joins a read already sent waits for the next one too. Later pages and peers use the exact version, so they read nothing.

**Measurements.** One reader and a 20-80 ms test store on three cores of a shared machine, with 32 workers. In Java, a publisher added ids without pause, and each batch checked the last acknowledged one.

| Java, 8 s each | Ids/s | Batches that missed that id | p50 and p99 | Pointer reads/s |
| --- | --- | --- | --- | --- |
| Plain, 1,000 ids | 11.3 million | 90,628 of 90,628 | 3 and 7 ms | 0 |
| `@latest`, 1,000 ids, two runs | 259,000 and 264,000 | 0 of 4,264 | 104 and 355 ms at worst | 13.5 |
| Plain, 10,000 ids | 15.0 million | 11,515 of 12,233 | 15 and 165 ms | 0 |
| `@latest`, 10,000 ids | 2.0 million | 0 of 1,600 | 129 and 505 ms | 13.1 |

The Python recipe, paging included and without a publisher, reached 171,000 and 180,000 ids/s in 32 threads, and 162,000 and 222,000 with plain checks in turn.

**Limit.** A worker waits for at least one store read, so 32 workers with 1,000 ids cannot pass 640,000 ids/s at 50 ms. Java's plain checks are far above that; only more ids in flight close the gap.

**Larger batches** (9cff8b99). The Java recipe now takes a batch size, and sends a large batch as concurrent checks that share a pointer read. With 32 workers, one reader and
no publisher, on four cores and after the [client](split-batches.md) and the evaluator had become faster:

| Ids in a batch | `@latest`, million ids/s | Plain |
| ---: | ---: | ---: |
| 1,000 | 0.34, 0.35 | 49-59 |
| 10,000 | 3.4 | |
| 100,000 | 19.9, 20.7 | 82, 86 |
| 1,000,000 | 15.0, and six workers were refused | |

That is a quarter of the plain rate, where half was the goal. Checking ahead, or growing the batch by itself, would be faster with small batches. Both were rejected: once a mailer's queue
fills, the ids that were checked early leave minutes later, and miss the unsubscribes in between.

**One wait for a batch.** Beside a publisher that adds without pause, that recipe fell to 4 million ids/s: each slice waited for a read of its own while it held the reader's memory.
The recipe now sends one `@latest` check of a single id, and then checks the batch with that version as its minimum. One reader, its store, the publisher and 32 workers shared three cores
of a busy machine, in three alternating runs of 4 s. Each batch checked the last acknowledged id.

| Check | Ids in a batch | Million ids/s | Batches that missed that id |
| --- | ---: | --- | --- |
| Plain | 300,000 | 50, 57, 66 | 1,241 of 2,397 |
| `@latest` in every slice | 300,000 | 4.1, 4.7, 4.8, and 8 batches failed | 0 |
| **One `@latest`, then a minimum** | 300,000 | **38, 43, 44** | 0 of 1,714 |
| The same | 100,000 | 17.5, 18.3, 18.6 | 0 of 2,208 |
| The same, one run | 10,000 | 1.9 | 0 of 799 |

A batch waits about 0.17 s while versions land, so half of the plain rate takes about 200,000 ids in each. No design reaches it with small batches:
32 workers with 10,000 ids cannot pass 6.4 million a second at one read of 50 ms.

**Not tried.** Reads of one name run one after another, so a batch waits for about two, and for all of a slow one. Starting one every 50 ms would cut the wait to about 75 ms,
but `KnownVersions` would have to order their results.
