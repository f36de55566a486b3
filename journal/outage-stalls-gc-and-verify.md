# Retries nested, or restarted for each segment

An independent model tester cut the store off during `gc` and `verify`. They took 159 s to fail for 320 segments, `policy` took 96 s,
and an addition 184 s. The documented time is 30 s.

| Cause | Fix |
| --- | --- |
| Every retry loop makes at least three attempts, so that a paused process recovers. An outer loop thus repeated an exhausted inner one three times. | `Backoff` marks the failure that exhausted it, and outer loops rethrow a marked one. |
| An addition ignored the failed prefetch of its base, and downloaded it again. | It rethrows a marked failure. |
| `gc` and `verify` caught each segment's failure and went on. | Their requests pass through `CircuitBreakerStore`. |

Two simpler designs for the last row were rejected on reading. Stopping at the first unavailable segment would let one unreadable key
end every collection before it announces pointers. Counting failed segments is too late, because a segment's ranges queue for shared
permits and each starts its own 30 s. So the breaker works on requests. It opens once a key has failed for 30 s, and a probe
fails too. Opening it at eight failed keys as well [hid damage](verify-discards-report.md).

`RetryBudgetTest` measures each case on a manual clock. The cost is that a collection which an outage ends prints no partial report.
