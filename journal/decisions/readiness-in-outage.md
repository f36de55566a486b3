# Health checks in a store outage

**Problem,** found by reading. `/readyz` fails without the store, so an outage emptied the Kubernetes Service. Callers got a refused connection
instead of a retry hint. RESP's `PING` had the opposite fault: it succeeded on a reader that refused every query.

| Option | Result |
| --- | --- |
| Readiness ignores the store | A reader that alone has lost the store keeps its share of new connections. |
| Fail only after a longer time | It moves the fault to longer outages, and slows the removal of one reader. |
| **Ask the peers** | The missing fact is whether a better reader exists. A stale reader asks up to 8 for their status, and stays in the Service if none serves. |

With one zone of three cut off, a sample misses every serving reader in 1 of 6,500 probes. A reader that reaches neither the store nor a peer stays in the Service.

The behaviour needs `?fail_open=1`, which the chart sends. Plain `/readyz` still means "can answer", because the Python client moves calls by it and scripts wait for it.
Writers know no peers, so they still leave their Service. A refused connection tells a publisher that nothing was sent.

**Tests.** `ReaderServerTest.failsOpenOnlyIfNoPeerServes` and `failsReadinessButNotLivenessDuringStoreOutage`. It has not run on Kubernetes.
