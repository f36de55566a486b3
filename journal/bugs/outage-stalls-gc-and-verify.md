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

Keys that failed while the probe succeeded then still got 30 s each. Now the first such key uses up the operation's timeout, and later ones get four attempts, or two if those take over a second.
Every key is still tried, so no damage is hidden. That leaves one slow case: each key whose requests get no response costs two request timeouts. Only a request shows whether a key
answers, so a bound would have to skip readable segments, in every collection. `expectedFailureUnansweredKeysBesideReadableOnesShareOneTimeout` shows it.

Two later attempts were measured on that test's manual clock, with 11 such keys, and dropped. One attempt for each key took 81 s, and would fail an intact key after one lost response.
Giving up on a directory after four such keys took 46 s, and hid a corrupt pointer behind them (`unansweredKeysHideNoDamageInTheirDirectory`). A real `verify` tries 64 segments at a time, so a further minute takes about 400 such keys.

Where a whole top-level directory is silent, as when its shard is down, probes can show that. After 30 s without a response from it, and three failed reads of unused keys
in it, its other keys fail at once (`unansweredKeysShareOneTimeout`). With 640 segments and no responses under `history/`, `gc` took 52 s instead of 126 s.

`RetryBudgetTest` measures each case on a manual clock. The cost is that a collection which an outage ends prints no partial report.
