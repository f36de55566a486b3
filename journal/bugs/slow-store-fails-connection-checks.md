# A store that takes seconds for each response fails a writer's loads (open)

An independent model tester found it while testing [the check of each connection](bound-load-mixed-connections.md), which caused it. The check's two reads share the 5 s of the request that opened the connection.
With 1.8 s for each response the writer was unready, and with 2.6 s its additions got 503. Release 0.6.0 acknowledged them in 27 s.

[Skipping a probe that timed out](unanswered-probe-key-stops-writers.md) leaves one such read, which still does not fit at 2.5 s. The check needs a time of its own, but the SDK's timeout of the outer call keeps running; I did not build that.
The check stays, because the loss that it prevents is worse than a refusal at 30 times the store's expected latency.

It has no test, since it is a matter of real timeouts.
