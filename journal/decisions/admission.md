# Admission

## Problem

Release f3adcc0 refused requests at many sites, each counting its own bytes in arrival order. Admission counted heap and
not store reads, so 64 callers of cold batches filled the fetch queue, one refused read failed a whole batch, and none
finished. Three slow readers of large pages held every page permit. Cancelling a check stopped nothing. A count visited
every chunk key that a sparse page spans, up to 65,536 for ten ids.

## Design

[Admission by queue delay](admission-by-queue-delay.md) has since replaced this queue order and its delay limits.

`Budget` is a tree of byte limits with one fairness rule, and `AdmissionQueue` a weighted fair queue in front of one
budget. `AdmissionController` builds the tree. Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who is a client? | A connection | An address: behind a load balancer all clients have the same one |
| How do small requests get in? | The last eighth of a budget is for clients that hold at most a sixteenth | Equal shares: an HTTP client gets one more with each connection |
| Who goes first under overload? | Arrivals of the last 100 ms, while requests leave the queue unserved | Arrival order starts each request just before its caller's timeout. A short delay limit sustains itself once it has refused one request. |
| When is a batch priced? | After probing the cache, before any request | From its size: a cached batch would wait behind cold ones |
| How do wide batches share threads? | Slices of 4,096 probes in a FIFO pool | A `ForkJoinPool` runs a worker's resubmitted slice before outside work |
| Small counts | Sorted arrays, kept decoded, merged on the event loop | Skipping empty keys alone, which other scans now do, leaves two thread handoffs and the plan's key sets |

Under sustained overload the most expensive requests are the ones refused.

## Mistakes

- Forwarded parts first shared `batch_reads` with coordinators, at a higher priority. A coordinator holds its reads
  while it waits for peers, so two readers could wait for each other. Found by reading; parts now have their own budget.
- Refusing at once let 64 callers that ignore hints send 3,984 refused batches in one phase, and a cached check beside
  them took 8.3 ms at the median. Sending HTTP refusals after 100 ms gave 822 refusals and 0.95 ms.
- The first cancellation measurement watched all bytes that the store sent, and gave 1,138 ms. The reader's counters for
  check and batch reads give 154 ms. The rest is probably prefetch, which was not confirmed.

## Measurements

`bin/roost bench-admission --seconds 3 --seed 2`, and the same with `--launcher` for f3adcc0. One run each, with the
reader, the test store and the callers sharing three cores of a busy machine. The callers are closed loops over HTTP.

| | f3adcc0 | Now |
| --- | --- | --- |
| Cached check, count of two 1,000-id segments, 256-way union; p50 ms | 0.10, 9.5, 696 | 0.10, 0.16, 0.58 |
| Cached checks, thousand/s at 1, 2, 5 and 16 times the callers | 46, 47, 41, 34 | 44, 48, 41, 32 |
| Cold batches/s | 3.8, 4.4, 6.2, 0.2 | 2.9, 2.9, 3.0, 3.0 |
| Store MB per answered cold batch | 32, 27, 19, 417 | 34, 35, 35, 36 |
| Cached batches/s | 879, 879, 870, 918 | 717, 855, 977, 735 |
| Large counts/s | 14.7, 14.2, 13.7, 22.3 | 9.6, 11.2, 12.3, 11.4 |
| Reads stop after a cancellation, ms | 2,622 | 154 |
| Cached check p99 ms: alone, beside cold batches, slow pages, slow exports, wide batches | 3.5, 64, 3.2, 4.2, 59 | 3.7, 43, 12, 3.4, 7.8 |
| Cold check p50 ms, in the same order | 53, 772, 50, 57, mostly refused | 54, 58, 52, 46, 54 |
| Small page p50 ms | 2.4, 11, all refused, 2.2, 36 | 2.6, 5.5, 1.7, 1.6, 1.6 |
| Cached batch p50 ms | 2.8, 6.2, 2.7, 3.0, 177 | 2.9, 7.1, 2.7, 2.7, 2.8 |
| Small count p50 ms | 76, 164, 74, 81, 217 | 0.5, 1.0, 0.4, 0.5, 0.4 |

The peak of cold batches fell: only two large ones now read at a time, so they share fewer pages, and they get 128
connections and not 160. An earlier run with seed 1 had a cached check at 0.03 ms and the small count at 0.12 ms.

Large counts read 79-89 MB where 67 are needed: a scan plans on the few pages that other scans have just cached, and
their eviction discards its read-ahead. It now ignores the cache unless that holds over a tenth of an operand's needed pages.
A run with `--seconds 1` then gave 67.2 MB and 10.8, 11.6, 12.9 and 14.1 counts/s. In that run reads stopped 261 ms after a
cancellation, and the cached check's p99 was 6.8, 101, 68, 12 and 12 ms.

## Exact rules in 0.6.0

One admission controller serves all three protocols. Every refusal has the code `overloaded` and a retry hint. A check
that the cache decides needs no admission (up to 32,768 ids times operands), and readers' control messages are never refused because of query load.

| Request | Budgets, as named in refusals | It queues for |
| --- | --- | --- |
| Single check that waits | `checks` and `forwarded_checks` | Its `_store_reads` or `_disk_reads`, unless it joins a read in flight or only asks peers |
| Batch | `batches` and `forwarded_batches` | The same, and `batch_probes` if it is larger than the limit above |
| Count, page, split or export | `pending_scans`, `unsent_pages` | `scan_requests`, `exports`, `chunk_counts`, `running_scans`, `scan_windows` |

- **Fair shares.** A queue alternates between clients, and admits cheap work first. A client is a Java or Python client, or else a connection.
- **Queue delay.** A request may queue for a third of the time to its deadline, and for at most 2 s. It is refused at once if the work before it
  would take longer. Once a queue of single checks has overflowed, its limit is 250 ms until it is empty.
  Overloaded readers choose batches by the wall clock, so that the parts of a split batch are admitted together.
- **Retries.** Over HTTP a refusal is sent after 100 ms, which paces clients that ignore the hint.
- **Admitted requests finish.** A check or a batch is admitted for all its reads before the first starts, and gets the refusal of a peer.
  A scan's queue delay is limited only before its first read.
- **Cancellation.** A closed connection, a native CANCEL or a batch's deadline stops the request's queued work, peer requests and store reads.
  A read continues if another request waits for it, and a single check's read gets about 300 ms to fill the cache.
- **A busy event loop** serves connections with 8 KiB or more of requests in turns, and all others between the turns. While it is behind,
  a fifth as many misses run, and scans run at a twentieth of their speed.

Connections have limits of their own:

| Condition | The reader refuses |
| --- | --- |
| Connection buffers are full | A connection that holds more than an equal share: the oldest if it has stalled or has had no reply for 5 s, otherwise the newest partial request. Partial TLS records and handshake messages count. |
| The connection limit is reached: at 512MiB 16,311, or 1,631 with TLS | The first request of each further connection, except `/healthz` and up to 128 peers' reports and probes. It handles 256 at a time, and the others wait in the kernel's accept queue. While most of the 256 are taken, it closes those that are idle for 100 ms. |
| Over 128 connections with deep backlogs make one round of an event loop last over 100 ms | A rising share of them, and all from 800 ms. Each gets one refusal with a hint of 0.5-5 s. |

If a RESP or native request is refused before all of it has arrived, its connection stays open. Otherwise these
conditions close the connection after the refusal. A client that has stopped reading, or has not yet sent a whole TLS
record of requests, cannot be sent one. A client that accepts no data for 60 s is disconnected.

A writer admits 6,144 connections, and refuses further ones as a reader does.

A reader needs `ulimit -n` to exceed its connection limit by 2,048, and a writer needs 7,040. With less, they lower the
connection limit and log a warning.
