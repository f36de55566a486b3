# With one address, a Python scan waited 300 s for a paused reader

**Found** in this journal's [earlier fix](python-scan-waits-on-paused-reader.md), by an independent model reader. An abandoned scan also kept its thread, its connection and the reader's work.

**Cause.** A single address was not watched, because behind a balancer a probe may reach another reader. httpx cannot interrupt a read.

**Fix.** Three health checks in a row without a response now fail the attempt, after 21 s, and the usual retries follow. That also covers a fleet in which no other reader is ready.
The blocking client shuts down an abandoned request's socket.

**Remainder.** If a balancer sends the request to a paused reader and the probes to healthy ones, the client sees what a long count shows, and waits for its `timeout`.

**Tests.** `test_paused_server.py`. Its row for one address expected the watch to end; two rows now expect it to continue and to abandon.
