# Admission by queue delay

**Problem.** Twice the capacity of cold checks cut the store reads of two one-core readers from 3,047 to 1,255 a second, and five times to 1,075 (2ca49b20).
[Misses were admitted by heap bytes](admission.md), so about 4,700 a second reached the cache thread, which built a read for each that the read queue then refused.
No request had a deadline, so the limits were constants: 2 s, 10 s, 40 s, a newest-first mode and a starvation mode.

## Design

- **The backlog waits before the cache thread.** A check reserves its heap, and then queues for the reads that it adds. At most 320 reads run. A miss that joins a
  read in flight costs nothing, so a cold start, in which thousands of misses wait for few reads, is not limited.
- **One queue order.** Requests start in the order of their finish tags, as in weighted fair queueing. That replaced passing, draining and the starvation mode, and
  ended an expected failure: a stream of short scans no longer starves a large one.
- **The delay is predicted** from the rate at which work has ended during a backlog. A request may wait a third of the time to its deadline, since a peer may queue it again.
  A refusal's hint is the queue's delay. Parts of counts are never refused after admission; the coordinator's hedge covers a busy peer.
- **Batches have an adaptive window**, the reads that end in 2 s, because [they share more reads the more of them run](cold-batches.md).
- **Cached requests are not refused but paused.** A refused batch of 40 KB must still be read, while TCP holds an unread one for nothing. Once a round of an event loop has lasted 2 ms,
  connections with deep backlogs take turns. A batch that is too large for the loop queues for the batch threads, and is refused there before it is probed.

## What each step gained

Two one-core readers, cold single checks, store reads a second. One run each on a machine at load average 20-90, where the same build varied as much as the last two rows.

| Offered checks/s | 4,000 | 6,000 | 12,000 | 30,000 |
| --- | ---: | ---: | ---: | ---: |
| Before | 3,047 | 2,437 | 1,255 | 1,075 |
| The fair queue before the cache thread (b56caad4) | 3,057 | 4,226 | 3,099 | 1,543, then one reader ran out of heap |
| Refusal before any allocation, cancellation without a stack trace, and a truer heap estimate | 3,017 | 3,548 | 4,013 | 3,139 |
| The same build again, on quieter cores | 3,106 | 4,509 | 4,992 | 4,652 |

## Wrong guesses

- **That a queued miss costs only its reservation.** A heap histogram of the collapse had 12,000 `CancellationException`s with about 1.2 KB of stack trace each, and 8,300 peer calls that
  were charged 400 bytes. The event loop had fallen 5 s behind, so clients cancelled everything at once.
- **That the limit of 250 ms after an overflow was in effect.** The median stayed at 800 ms. First, the heap budget overflowed before the queue did, and did not tell it. Second, the virtual time was an integer and
  rounded up, so with four clients and one read a request it ran eight times too fast, and the predicted delay was near 0. The queue's tests had used 1,000 units a request.
- **That the event loop needs no protection from admitted work.** On one core it competes with the compiler, the collector, the cache thread and the carriers, and got 0.13 cores.
  It now reports a round of over 20 ms, and for 250 ms only 64 reads run. Lowering the other threads' priority was not tried.

## Split batches

A client splits a batch by replica, and each reader admits its part alone. At 96 cold batches a second, two one-core readers finished a fifth of the parts, and so about a twenty-fifth of the batches.
The parts share no id, but they arrive together, so the wall clock can stand for a common priority. Readers whose clocks differ by much of the period of 250 ms lose the gain. Batches a second, on busy cores:

| Rule during an overload | Runs |
| --- | --- |
| None | 4.4, 4.4 |
| The delay limit falls by 0.5 s in each half second (a0913783) | 3.2, 3.6 |
| It rises from 0 to all of it in each period (82d1d5e4) | 2.8, 3.0 |
| It is long only in the share of each period that equals the served share of the work (c76aa6fc, kept) | 8.1, 16.5 |

The first two failed, probably because batches that share reads end together, so a queue's length swings by more than those limits did. One early run of b56caad4 got 15.4 without any rule, after 12 s at 30 batches a second:
a large window shares more reads, and so serves a larger share. The variation between runs is therefore large, and the comparison needs repeating on idle cores.

## Overload of a two-core reader

One reader of 512 MiB, 1.5 GB of cold data, four open-loop Java clients, and another client with 200 cached checks a second, which shares a core with the store. One run each of 657812a0, at load average 22-34.
No cached check failed, and every answer was verified. The roofline of cold checks is 160 connections at 50 ms, or 3,200 reads a second.

| Load | At capacity | 2 times | 5 times | 16 times |
| --- | ---: | ---: | ---: | ---: |
| Cold checks: store reads/s | 3,122 | 3,051 | 3,078 | 3,106 |
| Attempts a request; the other client's p99 in ms | 1.00; 4.4 | 1.13; 9.3 | 1.02; 7.5 | 1.01; **23.9** |
| Cold 1,000-id batches/s | 8.5 | 10.6 | 11.4 | 13.1 |
| Attempts; p99 | 1.00; **11.1** | 1.34; **12.9** | 1.03; 5.5 | 1.01; 10.0 |
| Cold counts of 24 MB a second, at 30, 75 and 240 offered | 30.1 | 39.9 | 39.9 | not run |
| Attempts; p99 | 1.00; 6.0 | 1.22; 7.8 | 1.03; 4.5 | |
| Cached 10,000-id batches/s, closed loop, all processes on five cores | 2,483 | 2,768 | 3,233 | 3,075 |
| Attempts; p99 | 1.00; **34.8**, in the first seconds | 1.00; 7.5 | 1.00; 5.8 | 1.00; 5.4 |

At 16 times, cold checks got 1,803 reads/s before the heap's overflow shortened the queue, 2,115 with it, and 3,106 with the exact virtual time. The turns of connections were not measured by themselves.

**Open.** Five seconds after the overload, checks and batches had their normal medians. Counts did not: the clients' waiting counts, whose timeout is 60 s, kept the reader saturated.
Cached counts of a few microseconds fell from 2,383 to 1,520 a second between 4 and 32 callers, at load average 69; the cause was not found. A RESP miss is still refused through a dependent stage, with a stack trace.

## Later

**Counts after an overload.** The backlog is work that callers still wait for, so only its order can change.

| Option | Verdict |
| --- | --- |
| Fail a refused count after the check timeout | A burst of counts that succeeds today would fail. |
| Admit retries only to a short queue | A caller in a closed loop that is refused once would starve until its timeout. |
| A second client number for retries | They would get half of the capacity, and by my estimate 1.6 attempts a request at 1.2 times the capacity. |
| **One client number for all repeated scans, with an eighth of a share** | Chosen. It needs no new field, and older readers give it a whole share. |

One two-core reader of 512 MiB on an idle VM, four open-loop clients, and a light client on a core of its own. Three alternating runs, with every answer verified and no cached check failed.
The second build also has 30 minutes of other changes.

| | Before | After |
| --- | --- | --- |
| Cold counts at half the capacity, 5-13 s after 16 times: p50 in ms. Normal is 110. | 1,999, 1,933, 1,974 | 187, 191, 181 |
| Their p99. Normal is 150-195. | Unanswered | 253, 245, 220 |
| Counts/s at 2, 5 and 16 times | 36-40, 38-40, 39-43 | 35-41, 34-42, 34-42 |
| Attempts a count at 2 times | 1.23-1.24 | 1.14-1.15 |
| The light client's p99 in ms, beside 16 times the cold checks | 20, 45, 9.4 | 36, 11, 5.2 |

The last row depends on the run and not on the build: the third pair had the quietest host. At 56,000 refused checks a second the event loops take 0.6 cores, and with the store reads,
the cache thread and the compiler about 1.6 of the two are busy. I did not change that, and did not find which thread delays the light client.

**Counts of two chunks** peaked at 7,000-12,000 a second, and fell to 3,800-10,000 at 40,000 offered. The collector took 0.45 of the two cores, because each count allocated 77 KB, of which 60% were
buffers that it never used. A scan that was preempted also slept for 4 ms while it held the only CPU permit, since the refusals had made the reader saturated. Buffers are now allocated on first use, and only scans of over 2 ms pause. Their gain was not measured.
Refusing 30,000 unmerged frames a second still takes about a quarter of the two cores, so 90% of the peak would need clients that hold back their first attempts.
