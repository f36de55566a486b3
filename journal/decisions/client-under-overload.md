# The Java client under overload

**Problem.** At the full rate of [`peak-local`](peak-benchmark.md) the fleet never left its cold start, and the driver used 12 cores.
`StubFleetBenchmark`, among the tests of roost-bench, reproduces the client's part in 40 s: the real drivers send 190,000 ids/s of `tenants`
to nine stub readers, which refuse, slow down or pause for 10 s.

**Roofline.** 95,000 calls/s to 27 connections hardly merge. Each costs a write and a read, about 10 µs, and up to three wake-ups, which
cost as much each on a VM. That is one core if the threads never sleep, and about four if they always do. The client's own code needs 2-3 µs.

## The review

| Loop | Fix |
| --- | --- |
| Each expiry copied and visited all pending calls, once a millisecond. The slower the client, the more calls were pending. | A heap by deadline |
| So did each report of an unresponsive reader, and each call that had no failover token selected a reader again | A list of unreported calls. A repeated report ends after 16 calls have declined. |
| A response searched the queue of overdue checks, which nothing else read | Deleted |
| Up to 32 MiB of checks for each reader waited in the client's and the kernel's buffers. A frame's timeout starts when it is decoded, so a slow reader answered only expired checks, also after the overload. | `CheckWindow` |
| Every overdue check got a `HedgedCall`, also without a hedge token | It asks for the token first. |
| A failure passed `whenComplete` or `thenApply`, each of which builds a stack trace, in the client and in the driver | `handle` |
| Each refusal decoded its own exception, built streams, and woke the timer | Equal refusals share one exception, and timers are rounded to 1 ms. |
| The cache of expressions was cleared when it was full, so the 50,000 of `peak` were parsed again and again | Second-chance eviction, and a sixteenth of the heap |
| A new count queued behind the retries of an earlier overload | [A small share for retries](admission-by-queue-delay.md#later) |

The retry budget held: attempts stayed at 1.01-1.02 a request at 5 and 16 times the capacity. In the admission controller I found no loop. Its tick visits all waiters,
but a heap budget bounds those at a few thousand.

## Where a backlog should wait

| Option | Verdict |
| --- | --- |
| Refuse a check once the oldest unanswered one is late | At five times the capacity, 8 s of work are queued by the time that the first is 1.7 s late. |
| Refuse by a predicted delay | It needs the reader's rate, which a new connection lacks. It would also refuse a burst that fits its timeout. |
| A window, and a queue in the client, oldest first | Under a lasting overload every answer takes almost the whole timeout, and the backlog delays the recovery. |
| The same, newest first | A caller with more checks in flight than the window starves its oldest ones. |
| **A window, and newest first only once the oldest has used half of its timeout** | Chosen. Only this one was built. |
| Also bound the calls that wait for a retry | Rejected: checks would fail in an outage that is shorter than their timeout. Memory is therefore the rate times the timeout. |

The window is 8,192 ids on each of 8 connections. At a round trip of 50 ms that limits one client to 77,000 unmerged checks/s or 1.3 million ids/s for each reader.

## Measurements

Three alternating runs on an idle 32-core VM, before and after the first seven fixes, which were measured only together. The process had four cores, stubs included.
Cores and megabytes exclude the stubs. Recovery is the time from the fault's end until every second's p99 is under 100 ms; the run ends after 8 s.

| Fault | Cores before | After | MB/s before | After | Recovery before, s | After |
| --- | --- | --- | --- | --- | --- | --- |
| None | 3.04-3.10 | 2.97-3.01 | 253-262 | 143-152 | | |
| Four of five requests refused | 3.52-3.56 | 3.37-3.41 | 416-439 | 205-210 | 7, 8, 8 | 3, 3, 3 |
| A fifth of the requests read | 3.31-3.37 | 2.78-2.84 | 447-484 | 146-148 | 4, 8, 5 | 2, 2, 2 |
| Paused | 3.78-3.85 | 3.27-3.37 | 703-743 | 239-249 | 8, 8, 8 | 4, 3, 3 |
| None, on 16 cores | 5.12-5.59 | 5.04-5.13 | 257-258 | 148-151 | | |
| Refused, on 16 cores | 6.49-7.00 | 6.20-6.56 | 440-462 | 208-215 | 3, 1, 1 | 1, 1, 1 |

Without a fault p99 was 2-6 ms in both. On four cores the recovery is the time that one spare core needs for 5 s of waiting checks, all of which are still answered.
More checks failed during the refusals and the pause than before, 1.05 against 0.92-0.98 million in the former: the old driver fell behind, and sent many of them after the fault.

**Wrong guess.** An expression now keeps its encoded query and its layouts until one counter says that some version has changed, and the driver builds no map of versions.
That halved the allocation, but saved only 3% of the CPU time. The kernel had 43% of the samples, and idle cores turn into wake-ups: 3 cores become 5.
Sending from the calling thread would remove one wake-up of three, and was not tried.
