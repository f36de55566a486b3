# Detecting a paused reader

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
Readers do not hedge their peer checks: they abandon a silent peer, and pass on a refusal of the next choice.

## A timeout had two codes

A call that expired in the send queue failed with `overloaded`, and one that expired after sending with
`reader_unavailable`. A retry that is due just before the deadline can start after it, so a query to a broken reader
sometimes reported overload. `failsOnMalformedReplyAndThenReconnects` failed once for this reason, and delaying the
retry in the attempt listener reproduces it. Both timeouts now have the documented code. Reporting the failure that
caused the retry was not built: it would blame an old refusal for a reader that went silent afterwards.
