# The Java client merges queued single checks

**Problem.** One asynchronous client got 0.32-0.35 million checks/s from a reader. Each check had a frame, a dozen objects and several locks in the client, and a reader probed it alone.

**Roofline.** The reader needs 140-180 ns for a shuffled id of a batch, which is 6 million a second on one event loop. The client needs a clock reading (30 ns), a look-up,
one compare-and-set and one future: about 100 ns.

## Design

A check is one object on a lock-free stack (63dbcf48). The event loop takes the stack, and sends one frame for each expression. Nothing waits to be merged. The query is
created at that moment, so last-seen versions and `@latest` hold for every check in it. Only a late, refused or missing check gets a `HedgedCall`, which adopts the attempt in flight.

| Options for a miss among merged checks | Verdict |
| --- | --- |
| An ordinary batch | One miss delays and fails all. At 0.5% misses, 39% of the frames of 100 checks have one. |
| The reader answers "unknown", and the client asks again | A round trip and an attempt more for each miss and each forwarded check |
| **The miss goes on under a reserved request id** | It has its own reply, error, deadline and CANCEL. A reader of 0cd6bf2 ignores the flag and answers a batch, which is valid. |

Hedging a frame as a whole was rejected too: its ids have different standbys, which would forward to the slow reader.
Checks that wait for a pointer read share only that wait (7c26d186). A client opens a further connection, up to eight, when 4,096 ids are unanswered on the earlier ones.
A fixed spread was not tried: it would multiply the system calls of a large fleet at every rate.

## Measurements

Three operands, shuffled ids, two callers with 1,000 checks in flight each, every answer verified. Client and reader shared four cores of a machine with
load averages of 25-90, where identical runs differed by up to 2.5x. Rows are from different minutes unless they say "alternating".

| Step | Million checks/s | Client, ns | Reader, ns |
| --- | ---: | ---: | ---: |
| Before | 0.32 | 1,728 | 3,805 |
| Merging alone, on the old evaluator | 0.45-0.56 | 850-1,030 | 2,340-2,820 |
| With the new evaluator, and operands located once (8cd29548) | 1.6-2.4 | 340-530 | 460-620 |
| The reader probes the merged frames of one read together (c15f3384) | 2.6-2.9 | 460-480 | 260-290 |
| Alternating on that reader: the client without merging | 1.43, 0.98, 1.17 | 985-1,480 | 690-830 |
| Alternating on that reader: the merging client | 3.76, 2.31, 2.75 | 360-535 | 200-335 |

`roost bench valkey --duration 2` gave 1.76 million against Valkey's 0.33 before c15f3384 (seed 7311), and 2.85 against 0.36 after it (seed 7312): 7.9 times, where the goal was ten.
At 1,500 checks/s a check cost the reader 1.8-2.1 times Valkey's CPU time, where the goal was 1.1; nothing merges at that rate. There, with both clients running at once, p50 was 146, 154 and 226 µs before and 157, 137 and 236 µs after.

**Wrong guess.** I expected frames of hundreds of ids. A client's event loop that never waits is fast enough to send a few at a time, so the reader spent
27% of its time probing fewer than four ids singly. The reader's own backlog is the batch that nobody waits for, so it now collects the frames of one read.

**Little gain.** With 4,096 expressions in turn, nothing merges, and a check costs the client 1,300-3,400 ns, mostly in cache misses. A larger cache of located operands and
fewer clock readings changed that by less than the noise.

**Left.** Of the client's time, the kernel takes 27% for wake-ups and writes, and the shared stack 15%. One stack per calling thread would remove most of the latter.

## Later: merging behind a queue of frames

On idle cores a check cost the reader 471 ns, against 199 in a batch, because the client's event loop sent a frame for every few ids. Now, while 8 frames of a connection await their
response, new checks stay on the stack until the next input or the timer's next tick. The stack is then not empty, so no caller wakes the event loop either.
A lower threshold would merge more, but would delay a few blocking callers on a link of 1 ms by up to a round trip; it was not measured.

| Three busy cores for all processes, one run of 500 million ids each | Million checks/s | Valkey | Reader, ns a check |
| --- | ---: | ---: | ---: |
| Before | 2.19 | 0.29 | 323 |
| After | 3.29 | 0.32 | 228 |

Two further seeds gave 10.4 and 10.8 times Valkey's rate on those cores. **On 32 idle cores the target of ten is still missed.** Two alternating pairs of runs, after a first pair that
exceeded my time limit for a run:

| | Million checks/s | Of Valkey's | Reader, ns a check |
| --- | --- | --- | --- |
| Before | 2.12, 2.28 | 6.5, 5.9 | 357, 324 |
| After | 2.28, 2.76 | 6.7, 6.9 | 274, 224 |

The reader is then only 62% busy, so the limit is the client or the round trip of its 2,000 checks. I suspect the cache lines of the stack and the futures, which move between distant cores there,
and did not profile that machine. At 1,500 checks/s nothing changed: 1.75 and 1.91 times Valkey's CPU time on the busy cores.
