# A stress test at the documented limits

**Problem.** Each exit and hang that testers found needed several limits at once. The fault test stays far below them, with 40 segments and 4 operands.

**Decision.** `roost fault-test --scenario stress` runs two 512 MiB readers, a writer and the test store. It shares the fault test's cluster, transports, proxy and oracle.
It writes no trace, whose format holds only that test's segments, and judges each response when it arrives.

| Part | Content |
| --- | --- |
| Data | 990,000 segments, of which 50,000 have objects. Five of 80 MB exceed the caches, and 36 are replaced throughout. |
| Queries | `StressShape` lists them: up to 256 operands, 10,000 ids, pages of a million ids, and 10,000 parts. About 190 callers use HTTP, RESP and the Java client, and obey hints. |
| Other requests | Listings of 1,000, memberships, `warm` and `top`. Every two minutes, a burst of 4,000 additions, or 1,000 with TLS. |
| Connections | 15,000 idle ones on the planner, or 1,000 with TLS |
| Slow and leaving callers | One more caller of each query and protocol uses a proxy that slows, stalls and then closes its connections |
| The store | Each round of about 45 s has 30% throttling, a rate limit and an outage, in a seeded order |

## The verdict

| Rule | Why the machine's speed does not decide it |
| --- | --- |
| No process exits, and no reader's peak resident size exceeds its limit | |
| Each response is exact, or a refusal with a hint. Only a stream or a proxied caller may be disconnected. | No rate of successes is required |
| A check ends within 70 s | The reader's own timeout is 60 s |
| A scan or a load ends within 2-4 minutes | They have no documented deadline, so this only detects a hang. A round is much shorter. |
| Within 10 s of the last response, each budget's gauge is 0 | The time is counted in polls that the reader has answered |
| A cached check's median latency is at most ten times that of a request to the store | The two alternate |
| Each kind of request is then answered over each protocol, and the segment has exactly the added ids | They may retry. Without this rule, refusing everything would pass. |

**Not covered.** Disk caches, version constraints, event time, large loads under overload, and collections, which would find catalog entries without pointers. `roost_request_timeouts_total` is only reported: on few cores, checks do miss the Java client's 5 s.

## Rules that depended on speed

- 4,000 TLS connections at once got 3,455 resets from a writer that shared four cores with a build, probably by its handshake timeout. A health check now paces a burst, and TLS has a smaller one. The resets remain a known issue.
- The RESP transport's socket timeout of 60 s failed eight counts of seed 502, on about one core. Counts have no such deadline, so the stress test passes its own.
- Pipelined RESP batches missed the 70 s on two cores. The time had run from their sending, but a reader reads only about two at once. It now runs from the previous reply. A real stall was not ruled out.

## Results

The first two runs [made the planner exit](../bugs/widest-batch-exceeds-its-charge.md). After that fix, seeds 502 and 504 passed, and 503 and 2 with TLS, each with one round on four cores.
The readers peaked at 489-491 MiB, and every budget was idle within 1 s. A run took 125-152 s, of which 45-70 were set-up.

**Planted errors.** Two patched builds had five errors, and each was reported under its own rule: a flipped answer in cold batches, a leak of one byte a page, RESP refusals without a hint, a cache that ignores the memory limit, and lost replies.
Replies that were lost once in 1,000 waiting requests went unnoticed in one round, which has few such requests. One in 20 was reported.

**No run of 30 minutes has passed.** Seed 501 [made the planner exit](../bugs/prefetch-jobs-retain-removed-versions.md) after 11 minutes, on cores that it shared with those builds.
After a fix, seed 507 had [another exit](../bugs/planner-large-array-fails-in-a-full-heap.md) within nine minutes, on four cores of its own.
In both runs, counts and splits also outlasted their 2-4 minutes, so in a run of several rounds that rule does depend on the machine's speed.
