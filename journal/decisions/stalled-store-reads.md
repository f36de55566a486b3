# One reader's store reads hang

**Problem.** A check that was forwarded to such a reader took 5 s: 3 s for that reader's store timeout, and 2 s more because the caller's own load asked the same reader for
the page. [`SlowPeerDetector`](../bugs/one-slow-reader-fails-java-checks.md) had needed 0.4-1 s, with timers and one-byte probes in every caller. The limit is the time in which a hang
differs from a slow read, a few hedge delays, and then one read.

**The missing fact** is known to the reader alone: checks wait for it, and none of its reads ends. An overloaded reader looks the same from outside, but its reads do end.

| Option | Verdict |
| --- | --- |
| Hedge an acknowledged check after a quantile of the misses' latency | A queue on an overloaded reader would make others repeat its reads. |
| The reader fails its misses at once | A wrong verdict fails checks, and in a slow store all readers would. |
| Route around the reader | Its cache still answers 99% of its checks. |
| **A flag in every reply; callers hedge the checks and fills that it has acknowledged** | Chosen. An idle connection learns it from the reply to its ping, within 50 ms. |

A wrong verdict costs one read and one hedge token. A reader that is stalled itself does not hedge, so a store that slows down for a busy fleet gets no further reads.
Prefetches are not hedged. Java clients now hedge too, which ends the expected failure with two stalled readers.

| Three readers on three busy cores, 20 cold checks in turn over HTTP | First affected check, s | Later ones |
| --- | --- | --- |
| One reader's requests are lost, two runs | 0.70, 0.79 | 0.11-0.17 |
| They are throttled | 1.08 | 0.13-0.15 |

**Cost.** When data reads of an idle fleet suddenly take 0.8 s, four readers read a new hot version 1.10, 1.16 and 1.22 times, against 1.00 three times without the flag
(alternating, six idle cores). One run on three busy cores gave 2.4; the old code was not run there.

**Wrong guesses.**

- I first counted the start of a response as progress. A store that hangs in the body was then never stalled, which a test with an in-memory store showed.
- Throttling lowers a reader's rate limit until its queue refuses reads at once, as `overloaded`, which no caller bypasses: 5 of the last 8 checks failed.
  Those refusals are now `store_unavailable` while no read has ended.
