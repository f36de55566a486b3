# Retries multiplied a CPU overload

**Found by** the project's own earlier notes, on b4ced8b. At 12,000 cold checks/s, three one-core readers got 60,000
attempts/s. Cached checks took over 4 s, and recovery took 15-20 s.

**Cause.** `RetryBudget` let each client send 20,000 delayed retries a second, whether or not any was answered.

**Fix.** A retry after `overloaded` needs a permit when its backoff ends. Without one, the call backs off again and sends
nothing. A client has 2,000 permits, and earns 200 a second, one per ten replies and 1.5 per answered retry. So retries
die out while over a third of them are refused, and grow by half in each round trip once they are answered. Failovers
and retries in an outage need no permit.

Two options were rejected by reasoning. Failing a call without a token would fail most of a short burst that the readers
can serve in time. A lower fixed rate would not drain such a burst either.

**Tests.** `stopsRetryingWhileRetriesAreRefusedAndAnswersEveryCallOnceTheyAreNot` and
`failsOverAndWaitsOutAnOutageWithoutOverloadPermits` in `HedgedCallTest`.

**Measurements.** One run each, with all processes on four cores of a busy machine and readers of 512 MiB.

| Load | ca33540 | With the fix |
| --- | --- | --- |
| 80,000 cold checks in 5 s: attempts, answers | 261,445 and 35,487 | 101,495 and 42,077 |
| 40,000 in 5 s on a one-core reader: attempts, answers | 113,261 and 19,566 | 50,799 and 26,992 |
| Another client's slowest cached check meanwhile | 208 ms | 26 ms |
| Three bursts of 60,000 checks on cold segments of 0.5, 16 and 64 MiB | All answered | All answered |

No cached check failed in either build, so the 15-20 s of failures were not reproduced.

**Cost.** In a sustained overload, most refused calls wait out their timeout without another attempt. Clients of earlier
releases retry as before.
