# A drain dropped a request that was still arriving

**Found by** an independent model tester. A reader closed a connection 0.5 s after SIGTERM, during the upload of a
batch.

**Cause.** The drain counted only requests that held an admission reservation.

**Fix.** It also waits for connections with a partial request, an unanswered HTTP request or an unsent reply, on every
protocol.

**Test.** `SlowClientTest.drainWaitsForARequestWhoseBodyIsStillArriving`.

**Cost.** A stalled client makes a drain take its whole 20 s.
