# Dead pooled connections extended an outage

An independent model tester made a relay drop the bytes of all open connections, as a failed balancer does. After an outage of 3 s,
cold checks failed for 30 s, and a writer's load took 21 s. A timeout closed only its own connection, so each retry and hedge took
the next dead one.

A ranged read that makes no progress for 500 ms now closes the connections that have been idle since before it stalled. Waiting for
its timeout would be too late for a check, which has 3 s. Connections that have answered meanwhile stay.

The SDK's client cannot evict idle connections on demand. There a connection expires after being idle for the request timeout, 1 to
5 s, so one timeout outlasts all dead ones.

`StalledTransferTest.retryTakesNoSecondDeadConnection` shows both. The cost is more handshakes: after a lost response on the data
path, and after an idle period on the others. It was not measured.
