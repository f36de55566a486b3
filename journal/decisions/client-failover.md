# Hedging and failure detection

Release f3adcc0 had one threshold per event loop, which every false alarm raised. One reader that stopped for 300 ms in
every 400 therefore held p99 at 290 ms. Clients, peers' checks and counts each had their own retry rules.
`io.roost.client.rpc` replaces them. [docs/java-client.md](../../docs/java-client.md) states its rules.

## Telling a miss from a stall

A hedge must fire within a few milliseconds, but 0.45% of checks rightly wait 20-80 ms for the store.

| Option | Result |
| --- | --- |
| Hedge every late check | Not built. Every miss would be hedged, and would count against its reader. |
| Ping at the hedge delay, and hedge if the ping is late too | Not built. It doubles the delay, and adds two packets to every late check. |
| The reader acknowledges a check that must wait | Chosen. It costs one frame per miss or forward, and every check becomes a clean latency sample. |

Pings remain for requests that have been acknowledged, and for older readers.

## Judging a reader from few samples

One of 200 clients sends a reader 7-22 requests per second, and a client on one machine sends thousands. A moving average
over a number of samples was rejected on paper: at the high rate, one collector pause would send a zone's traffic elsewhere.
Samples decay with time instead (3 s). A quantile per endpoint was rejected too, because a peer would need minutes to
collect it. The hedge delay is one quantile over all readers that are not slow.

These figures come from the model in `ReplicaSelectorTest`, with the real selector and detectors: 24 readers, 22 requests/s
for each reader of the caller's zone, one seed. The noisy network is log-normal, with p50 2.4 ms and p99 16 ms.

| Network | One reader | Its requests | Hedge delay |
| --- | --- | ---: | ---: |
| 0.3 ms, for 20 s | Stalls for 80 of every 100 ms | 6, against 456 | Under 4 ms |
| Noisy, for 30 s | Normal | 662 | 11.9 ms |
| | Stalls | 25 | 10.8 ms |
| | 2 times slower | 695 | 14.3 ms |
| | 3 times slower | 147 | 11.9 ms |
| | 5 times slower | 67 | 14.5 ms |

Without a fault, all checks stayed in the zone and 2.6% were overdue. A reader that is twice as slow is not avoided.

## Free failovers were a wrong guess

The first version (de98875) took no token for leaving an unresponsive reader, since a new call goes elsewhere for free too.
But readers that are all short of CPU time take turns at being unresponsive. The timer also offered each waiting call
again at every tick, and the client used 47% of a core at 1,800 checks/s. Such a hedge now costs an eighth of a token,
and offers back off (043e089).

One run each of `roost bench --scale smoke --seed 52 --readers 6 --zones 3 --rate 1800` on two cores, with the readers
starved by `nice -n 10`. The two changes were measured only together. Both fleets needed about two minutes to recover.

| | Free | From the budget |
| --- | ---: | ---: |
| Hedges per check in the three 10 s windows from second 50 | 113%, 106%, 80% | 24%, 16%, 21% |
| Failed checks in seconds 50-100 | 72,789 | 49,165 |

## Faults on real processes

One run at 043e089, with everything on two cores of a busy machine, where the idle echo's p99 was 5.0 ms:

```sh
bin/roost bench --scale smoke --seed 53 --readers 3 --zones 3 --rate 1200 --warm-up 50 --duration 125 \
  --scenario stall:1@70+20 --scenario pause:1@125+10 --scenario kill:1@160+14
```

| One of three readers | Failed | p99 before, during, ms | Slowest, ms | Hedges | Rise of the share over 10 ms, worst 10 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| Stalls | 0 | 6.4, 6.9 | 27.5 | 1.9% | 0.31 points |
| Is paused | 0 | 4.2, 7.4 | 15.1 | 0.2% | 0.29 points |
| Is killed | 0 | 4.0, 6.1 | 31.9 | 0.3% | 0.40 points |

The cold start of that run failed 4,461 checks, and hedges added 78% in its first 10 s: the burst is large for so low a rate.

## Fewer requests between readers

Forwarding a whole expression to one peer was not built. A reader breaks ties between replicas by the partition, so
operands with the same replicas go to the same peer, usually in one write. A reader hedges to a standby only when the replica is
also slow, because the standby must load the page for a request that it may not forward.

## The earlier design: silence per connection

No check may take over 300 ms when a reader is killed or paused. A killed reader closes its sockets. A paused one does
not, and a timeout per request cannot find it: a healthy cold miss takes up to 160 ms (two GETs), and the next choice
needs another 160 ms. That option was rejected by this arithmetic and never built.

Chosen: silence per connection. After 20 ms without input the client pings, a reader answers on its event loop, and
after 50 ms the client hedges. Having an owner announce every miss would add a frame per miss; pings cost nothing
on a busy connection. In the worst case the next choice must detect the same silence itself: 50 + 50 + 160 = 260 ms.

Measured once with an ad hoc open-loop driver: one client, 100,000 checks/s, 40,000 expression texts over 200 tiny
segments, 4 readers, every answer verified, on a shared 32-core machine at load 120-160.

| Fault | Failed or wrong | Slowest check in that second |
| --- | ---: | ---: |
| SIGSTOP for 3 s | 0 | 202 ms |
| SIGKILL | 0 | 172 ms |

Before any fault, the step from 20,000 to 100,000 checks/s on barely warmed JVMs gave checks of up to 830 ms.

The first version applied the 50 ms threshold to every request. On a loaded machine that re-ran counts on other
readers, so counts and splits now have a longer one.

## I/O threads

The guess was that one I/O thread is plenty for 100,000 checks/s. With 8 readers it is saturated, presumably by the
loopback system calls. Three alternating runs per setting, the last two seconds of each, at load 44-71:

| Threads | CPU of one I/O thread | p50, ms |
| ---: | ---: | ---: |
| 1 | 76-95% | 1.0-4.7 |
| 2 | 42-89% | 0.16-2.7 |
| 4 | 27-42% | 0.49-4.8 |

The machine's load dominates the latencies, so they do not rank 2 against 4. The default became half the processors,
at most 4, for the CPU headroom. The process allocated 620-660 bytes per check, the driver's callback included.

## Placement balance

With 65,536 slots and 1,000 readers the mean is 65.5 slots, and a test found a reader with 100. Its first bound, 50%,
was only four standard deviations, which one of 1,000 members exceeds by chance in several percent of fleets; it now
asserts five at every fleet size. Fleets beyond 1,000 readers would need more slots.

## Retries under overload

Backoff and the limit on the retry rate came from a failed benchmark: see [cold-start-collapse.md](cold-start-collapse.md).

## A failed hedge cancelled the first attempt

A round ended at its first refusal and cancelled all its attempts, on the reasoning that a silent reader may never
answer. A short pause of the owner then cost the hedge's whole retry hint, or failed the query.

| Option | Result |
| --- | --- |
| Ignore a hedge's failure and wait for the first attempt | Not built: a stopped owner would cost the 5 s until the reconnect. |
| Keep the attempt and schedule the next round as well, without the readers that still have an attempt | Chosen. At most one attempt per reader is in flight. |

`internal`, `corrupt_data` and `unauthenticated` can be one reader's fault, so they wait for the other attempts too.

## A timeout had two codes

A call that expired in the send queue failed with `overloaded`, and one that expired after sending with
`reader_unavailable`. A retry that is due just before the deadline can start after it, so a query to a broken reader
sometimes reported overload. `failsOnMalformedReplyAndThenReconnects` failed once for this reason, and delaying the
retry in the attempt listener reproduces it. Both timeouts now have the documented code. Reporting the failure that
caused the retry was not built: it would blame an old refusal for a reader that went silent afterwards.

## Exact rules in 0.6.0

### Routing

The client fetches the fleet's assignment when a reply carries a newer epoch, or when none has carried its own for 2 s.
A check goes to the responsive replica that is best by these criteria, in order.

1. It is not suspected: no check to it is overdue, and it has not just reported `store_unavailable` without answering anything else.
2. It holds the most operands.
3. It is not slow. A slow reader's mean response time over the last few seconds exceeds twice the median reader's by 1.5 ms.
4. It is in the client's zone.
5. It has the fewest of this client's requests in flight.

A reader acknowledges a check at once if it must wait for the store or a peer. That counts as its response, so a cache miss
is not hedged and does not make the reader slow. Identical counts go to the same reader, and result pages to any reader of the zone.

A batch is split by these rules, one part for each reader. If the parts report different versions, the older ones are sent again with exact
versions; if those have gone, the whole batch goes to one reader. Single checks of one expression that are queued together
share a frame, and each keeps its own timeout, retries and errors. A check waits to be merged, for up to 1 ms, only behind 8 frames without a response. The client opens up to 8 connections to
a reader, or one per I/O thread if that is more, when the earlier ones have a backlog.

### Errors and retries

A failure is a `RoostException` with an `ErrorCode`. The client never turns one into "not a member".

| Situation | What the client does |
| --- | --- |
| A host name has several addresses | Tries the next one after a refusal or 1.25 s. When it reconnects, those that failed most recently come last. |
| Connection refused or closed, or the reader serves another store | Sends to the next choice at once, and skips that reader until it answers a probe |
| No response to a check within the hedge delay | Also sends it to another replica or the standby, and takes the first reply. The delay is the 97.5th percentile of the readers that are not slow, and at least 3 ms. |
| A reader reports that its store reads are stalled | Also sends the checks and batches that it has acknowledged to the next choice |
| 480 checks, or 8,192 ids, of a connection await a response | Holds further ones. Once the oldest has used half of its timeout, the newest are sent first. |
| No input for half the read idle timeout, with a request in flight | Sends a ping. The timeout is 12 hedge delays, from 100 ms to 1.5 s, plus two round trips. |
| No input for the whole timeout | Also sends to the next choice, and skips that reader until it answers a probe. A count or split moves 750 ms after the ping. |
| No input for 5 s | Reconnects |
| `overloaded` | Tries up to two other replicas (without owner routing, given addresses) at once, then retries after the hint plus up to 50% jitter. Each further round doubles the delay, up to 8x. |
| `store_unavailable` | Tries up to two other readers at once, then retries after the hint. It reconnects if the address is a given one, which may be a load balancer. |
| Timeout | Fails with `reader_unavailable`, whose message includes the retried failure. Fails with the last refusal instead if its hint lies beyond the timeout, or if it was `overloaded` and the retry's reader is responsive. |
| `corrupt_data`, `internal`, `unauthenticated` | Fails, unless an attempt that is in flight on another reader succeeds |
| Any other code | Fails at once |
