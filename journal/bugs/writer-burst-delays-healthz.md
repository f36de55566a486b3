# A burst of requests delays a writer's `/healthz` (open)

Found by an independent model tester. Reproduced with the writer, the store and the callers on the same four cores.

| One-id additions at once, to a new writer | Slowest probe | Resets |
| --- | --- | --- |
| 2,000 over TLS | 8-13 s | 0 |
| 9,000 over TLS | 17-23 s | 0 and 5% |
| 2,000 in plain HTTP | 4-8 s | 0 |
| 9,000 in plain HTTP | 10-15 s | 0 |

No probe failed within its 60 s. At most two of a run took over 5 s, and the chart restarts a pod after six.

**Cause.** It is not TLS. A profile shows the CPU time in the store requests of the loads' threads, and few samples of the event loop. What the loop waits for
was not found. The resets may be [idle connections over the limit](closed-without-refusal.md) or handshake timeouts; that was not confirmed.

**Failed attempt.** Answering `/healthz` on the event loop instead of a virtual thread changed nothing.

**Test.** None, because the delay depends on the machine's speed.

**A related limit.** 300 *identical* additions a second without load ids overloaded the same set-up, also on 11b557a: 44% got 429. Each one that finds
another's marker makes several more requests, including a verified read of the pointer.

**After [the markers were deleted](../decisions/write-preconditions.md).** That limit is gone with them. Additions with load ids in plain HTTP, from one asyncio caller, did not reproduce the
long delay in either build. The slowest probe of 2,000 at once took 1.5 and 1.8 s on 0cd6bf2, and 1.0 and 1.6 s afterwards. With 9,000 it took 2.2 and 1.2 s, and 26% and 37% got 429. TLS was not measured again.
