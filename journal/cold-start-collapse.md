# The first cold starts at the full rate

Smoke scale passed at once. The first `send` run at `local` scale, 100,000 checks/s into 8 cold readers, did not.
All runs are single, on a 32-core machine shared with other work, so they show failures and not speed.

| Commit | Load average | Result |
| --- | ---: | --- |
| c292dc2 | 49-133 | All 8 readers died of `OutOfMemoryError` in under a minute. One reached 521 MiB of RSS. 25,589 of 30 million checks were answered. |
| 2d614df, with prefetch | 63-73 | 5 readers died within 45 s. Peak RSS 546 MiB. |
| 61f1968, with the three fixes | 84-204 | Valid. No reader died, peak RSS 504 MiB. 5.8 million checks failed in the first 110 s, and none after. |

The causes:

1. **Page tables escaped the metadata budget.** A live heap histogram a few seconds after the start showed 753 tables
   holding 57 MB of an 80 MB heap. Fixed in a80567a.
2. **The compiler's native memory** pushed RSS over the limit. Fixed in 7211956, which also enlarged the heap.
3. **Client retries had no limit.** By the code, a refused check was retried every 100-150 ms for 5 s, about 40 times,
   and each timeout cost its own system call. The driver stayed at its limit of 500,000 unanswered checks. cf06826
   adds exponential backoff, paces retries to 20,000/s, batches cancellations and drops expired calls. A token bucket
   fed by replies was rejected without being built: a short store outage earns no tokens, so it would fail checks
   that pacing merely postpones.

The fixes were measured only together. Still open at 61f1968: each reader's member list changed 19-36 times during the
run although no reader stopped. A runnable thread got about a fifth of a core then, so silence detection probably
took busy peers for dead ones, and each change moves partitions to readers that have not cached them.
