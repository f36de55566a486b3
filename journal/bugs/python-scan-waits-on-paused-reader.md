# Python counts, pages and splits waited five minutes for a paused reader

**Found by** a model's reading of the client, and reproduced with a reader under SIGSTOP beside a healthy one. With
`timeout=40`, a count, an iteration, a split and an asyncio count each took 40 s.

**Cause.** The kernel accepts connections and requests for a paused process. The read timeout was the only liveness test, and it
has to cover a long count.

**Fix.** While a GET with the long timeout or the extended attempt of a large batch is in flight, the client probes that server's
`/healthz` every 2 s. If a probe times out after 5 s and another server answers `/readyz`, the call moves there. All four calls of the
reproduction then took 7.0-7.2 s, and a count of 9 s on a healthy reader was not interrupted.

A single address is not watched, because no other is left and a balancer may send the probe to another reader. A call moves at most
four times for the same reason. A short first timeout was rejected, because every long count would start twice.

**Tests.** `test_paused_server.py`.

**Cost.** One connection every 2 s during a long request. The blocking client sends each such request on a new thread, because httpx
cannot interrupt a read. An abandoned or interrupted request keeps that thread and its connection until its response or timeout.
A cached count on loopback takes 1.1 ms instead of 0.6 ms, and a check as long as before.
