# AsyncClient ignored a cancellation that arrived as its connection opened

Found by an independent model tester, on 11b557a.

**Symptom.** With a paused reader, `asyncio.wait_for` returned only at the read timeout, in 2-5% of calls that it cancelled within 3 ms.

**Cause.** Inferred, not traced: anyio's `connect_tcp` cancels its own task group on success, and absorbs a cancellation from outside at that moment.

**Fix.** Each request runs as a task, which is cancelled every 0.5 s until it ends. A plain loop failed `test_cancellation_at_any_step_closes_the_connection`,
because a second cancellation of the caller ended it and left the connection open.
A review found that the first version missed the probes of a long query, which now run in the same way.

**Test.** `test_a_cancellation_that_the_transport_absorbs_is_repeated`.

**Cost.** One task per request.
