# A burst of requests delayed a writer's `/healthz`

Found by an independent model tester: 2,000 to 9,000 additions at once delayed probes by 4-23 s.

**Reproduction.** 4,000 additions reach a new writer on two cores within a second. The store and the callers have a core each. A probe starts every second, without waiting for the last.

**Cause.** The probe's connection waited in the kernel's accept queue, behind the whole burst. The event loop accepted one connection in each iteration, and `/proc` showed it runnable
but without a core for 75-90% of the time, beside up to 118 carrier threads. With TLS, it also needs about 5 ms for each handshake.

**Fix.** `ConnectionScheduler` accepts everything that the connection limit allows, and each iteration starts the oldest and the newest connection. Probes are answered on the event loop.

| Burst | Probes over 5 s in FIFO order | With the fix | The second slowest |
| --- | --- | --- | --- |
| 4,000 of 15 KiB, plain | 30 of 78 | 1 of 70 | 1.2 s |
| 4,000 of one id, TLS | 51 of 59 | 1 of 58 | 0.8 s |
| 9,000 of one id, TLS | Not run | 34 of 67 | 60 s |

Each is one run. The one slow probe arrived in the middle of the burst, and the chart restarts a pod only after six.

**Failed attempts.** Answering `/healthz` on the event loop changes nothing alone. The first version of the scheduler set Netty's `maxMessagesPerRead`, and gave the FIFO column above:
the epoll transport stops after one accept whatever that is. An earlier search with one probe at a time and a CPU profile missed the cause, because a thread that waits for a core has no samples.

**Rejected.** Bounding the carriers would help plain HTTP only, and readers share that pool. Strict LIFO order starves old connections under sustained overload. A port for probes is a new feature.

**Remainder.** Beyond the limit of 6,144 connections, the writer refuses 256 at a time and leaves the others in the kernel's queue. Over TLS each refusal needs a handshake, so probes still wait.

**Cost.** In a burst, requests are served out of their order of arrival, which was never promised.

**Test.** `ConnectionSchedulerTest`.
