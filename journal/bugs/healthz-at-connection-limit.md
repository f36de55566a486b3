# The liveness probe failed at the connection limit

**Found by** the project's own earlier notes. With 1,631 idle TLS connections, `/healthz` answered 429.

**Cause.** A connection over the limit was refused before its request was parsed.

**Fix.** `HttpSession` parses the head, answers `/healthz` and closes. Any other request is refused as before.

**Test.** `ConnectionLimitsTest.answersOnlyTheLivenessProbeOverTheLimit`.

**Cost.** None. The probe can still wait in the [accept queue](closed-without-refusal.md).

**The writer** closed the probe's connection without reading it. `ExcessConnection` now answers as a reader does
(`WriterConnectionLimitTest.answersOnlyTheLivenessProbeOverTheLimit`).
