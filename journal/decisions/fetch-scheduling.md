# Fetch scheduling under lost responses and throttling

**Problem.** With 5% of responses lost or throttled, under 0.01% of checks may fail. When the store really is at its
rate limit, scans and prefetch must yield to checks. A throttled response looks the same in both cases.

## Concurrency limits

A [request rate](store-read-queue.md) has since replaced these limits.

Halving a limit on each throttled response would drive it to its minimum under 5% of random throttling, so I did not
build that. Each limit instead rises by 1/8 per success and falls by a fixed penalty per throttled response. The
background limit (penalty 2) is steady at 5.9% throttled, and the check limit (penalty 1) at 11%. Background traffic
therefore shrinks until the throttled share is under the point where the check limit would move.

## Hedging

A GET that exceeds 1.3 times the running 90th percentile gets a duplicate with its own buffer. Each success earns
0.15 hedges and at most 32 are saved, so an outage adds at most 32 hedges. The first version allowed four concurrent
attempts, and its slowest check took 1,099 ms: consistent with four lost responses and then the 1 s attempt timeout.
The limit is now eight.

## Measurements

`java -cp 'roost-cli/target/lib/*' io.roost.bench.store.StoreBenchmark ENDPOINT faults`: 30,000 check-priority fetches
of 32 KiB a row, open-loop at 1,500/s, store latency 20-80 ms, on a shared 32-core VM.

Four attempts, load average 47-96:

| Store | Failed | p50 | p99 | Max | GETs a check |
| --- | ---: | ---: | ---: | ---: | ---: |
| No faults | 0 | 52 ms | 81 ms | 97 ms | 1.000 |
| 5% of responses lost | 0 | 54 ms | 175 ms | 1,099 ms | 1.052 |
| 5% throttled | 0 | 54 ms | 149 ms | 259 ms | 1.056 |
| Limit of 2,000 GET/s, 200 scan threads | 0 | 53 ms | 141 ms | 298 ms | 1.043 |

In the last row the scans completed 608 fetches/s, which is what the limit and its burst left over.

Eight attempts, load average 94-135. The first row followed a warm-up of only about 4,000 requests:

| Store | Failed | p50 | p99 | Max | GETs a check |
| --- | ---: | ---: | ---: | ---: | ---: |
| No faults | 0 | 61 ms | 730 ms | 918 ms | 1.018 |
| 5% of responses lost | 0 | 55 ms | 177 ms | 381 ms | 1.054 |
| 5% throttled | 0 | 54 ms | 148 ms | 326 ms | 1.054 |
| Limit of 2,000 GET/s, 200 scan threads | 0 | 54 ms | 144 ms | 288 ms | 1.045 |

## Buffers

At first every attempt allocated a buffer before it sent its GET and released it on failure. That had two faults.

- The wait for the first byte, 80% of a read's time, occupied memory. A count may now send 64 GETs beyond its window.
  Such a response gives up its concurrency permit while it waits. Otherwise a limit lowered by throttling could be
  filled by responses that wait for an earlier read's retry. [Scan execution](scan-execution.md) has the gain.
- Later reads could take a failed read's memory during its backoff. The buffer now stays with the fetch.

A first-fit pool can still deadlock: the small buffers of a scan of many operands can leave no gap for another
scan's long read, which then blocks the queue. Long and short reads now allocate from opposite ends. A read that
blocks the queue for 1 s is refused, and its scan releases all its buffers and plans again. Fixed-size blocks with
scatter reads would rule fragmentation out, but every consumer expects contiguous bytes, so that was not built.

An unread response occupies kernel memory, so these connections have a fixed 256 KiB receive buffer. I suspected it
of the 200-350 ms of CPU that a reader's virtual threads spend per cold count. Wrong: 353, 240, 264 ms with the limit
and 388, 222, 193 ms without, at load 125-130. The limit does cap a connection to a distant store at about 128 KiB
per round trip.

Since db48abca every read takes its buffer when its response starts, as only a count's early GETs did. That deleted the dispatcher, the suspended attempts and the rules that took connections from batches while a scan waited.
The pool grants buffers in order of arrival, and only checks pass a waiting scan. A retry may have to wait for memory again, which is safe because the scans' windows fit in the pool together. Its gain was not measured by itself.
