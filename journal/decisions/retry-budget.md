# One retry budget, earned only by replies

**Problem.** The [earlier fix](../bugs/retries-multiply-overload.md) left three limits: tokens, permits and a pace for outages. Time refilled each, at 10, 200 and 20,000 a second
for each client, whatever the readers answered. Every refused call also woke up again and again to ask for a permit. Cached checks earned the retries of counts.

**Design** (73c449c7, 20e191d5). Each request class has a budget, and 25 replies earn one hedge and one retry. A retry without a token waits in a queue. One waiting call
per retry hint is the probe, and an answered retry earns 1.5.

- **Why 1.5.** With capacity C, arrivals L and a gain g, retries settle at R = 0.04 C + g R C / (L + R). At L = 2 C that gives 1.07 attempts a request, and at 1.2 C 1.37. A gain of 2 gives 1.74 there. A gain of 1 never drains a backlog.
- **Two balances, not one.** With one, refused misses would spend the hedges of cached checks.
- **Newest first.** In a lasting overload the oldest call has no time left, so as a probe it would always fail. Calls that have failed repeatedly come last, so a dead partition holds up no other.
- **A failed miss is no evidence.** `store_unavailable` makes a reader suspected only if it has answered nothing since that attempt began. Judging by the acknowledgement
  was rejected: a reader that has lost the store also acknowledges, while it waits for a pointer.
- **In an outage of all readers** a search samples 32 members, and a retry samples others. It used to visit all.

**Measurements.** Four clients and two one-core readers, on four cores of a busy machine, with open arrivals.

| Load | Attempts a request |
| --- | --- |
| Cold checks at about twice the capacity, two runs | 1.06, 1.10 |
| At about six times, two runs | 1.12, 1.03 |
| Counts at 1.2 and 5 times, one run | 1.24, 1.02 |
| `HedgedCallTest`'s model at 2, 5 and 16 times | Under 1.2, with the reader always busy |

**Cost.** A refused count waits for up to its timeout of 5 minutes. After 24 s of overload the backlog still kept both readers busy 12 s later, at 1.6 attempts for each answer, and some new counts took 3 s.

## Other retry loops

| Loop | Now |
| --- | --- |
| Checks, batches, their parts, and parts of counts | `HedgedCall`. `DistributedCount` only decides when a part is late. |
| Fills | `HedgedCall`, with a `CallContext` of their own |
| A reader's hedge of slow peers, and its resending of refused parts | Deleted, and with them the cause of [repeated store reads](../bugs/batch-hedges-repeat-store-reads.md) |
| Prefetch | Its backoff is deleted. |
| Probes of an unresponsive reader | `Backoff`, which calls use too |
| Reports | Periodic, and never retried |
| Store reads, catalog polls, change sets and the writer's requests | Separate: they call the store, and have no replicas to choose from |
| `roost export` over HTTP | Separate |

The client's constants that are times fell from 27 to 17, and all of its numeric constants from 66 to 64.

## Exact rules in 0.6.0

Checks, batches and scans each have a budget that only replies refill: 25 replies earn one hedge token and one retry token.

| Token | At first, and at most | Pays for |
| --- | --- | --- |
| Hedge | 1,000 | A hedge, or an immediate retry after an error other than `overloaded`. Leaving an unresponsive reader costs 1/25 and may overdraw. Leaving a closed connection is free. |
| Retry | 10 and 100 | Every other retry. An answered one earns 1.5, so waiting calls drain quickly once readers recover. |

A retry without a token waits, and fails with its last error at the timeout. Readers give repeated scans a smaller share than new ones. One waiting call per retry hint is sent as a probe.
Readers call their peers by the same rules, but pass a refusal on instead of backing off, and load the data themselves when no peer is left.
