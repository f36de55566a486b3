# A successor found its port still in use

**Found** by an independent model tester, in unreleased code. After SIGTERM to a reader of a fleet, a successor that started at once on the same port exited with `Address already in use`. With 0.6.0 it worked.

**Cause.** An idle drain takes about 3 s. The bind used to follow the warm-up, and [now comes after about 2 s](../decisions/restart-under-load.md). It had one attempt.

**Fix.** `Listener` repeats a failed bind for 5 s, the former delay. The reader registers only after the bind, as before, and the disk cache already retries its lock.
The connection limiter is now added after the bind, because Netty refuses one handler in a second pipeline.

I rejected `SO_REUSEPORT`, with which two readers would answer at one address. A wait for the longest drain would hide a real conflict for 45 s.

**Cost.** An address that cannot be bound is reported after 5 s, also with `--warm-up 0`. A script must still wait for the exit if the drain is longer, as in 0.6.0.

**Test.** `BindRetryTest`, which fails without the fix. On busy cores, where a start is slower, the tester's script failed one of four runs before the fix and none of four after it.
