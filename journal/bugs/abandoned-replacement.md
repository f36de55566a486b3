# An abandoned replacement overwrote a newer version

The project's own earlier notes recorded it as a limit. An independent model tester reproduced it on b050df6.

**Symptom.** A replacement timed out at a paused writer, the other writer acknowledged a newer one, and the first overwrote it on resuming.

**Cause.** The replacement took its base when the writer resumed.

**Fix.** As for [a delayed removal](delayed-removal.md). A TLS `close_notify` moves the kernel's receive time, so it drops a replacement. A
plain half-close does not, since callers such as `nc` rely on it.

**Tests.** `ArrivalOrderTest`. `UpdateChecker` no longer excuses a late replacement.

**Cost.** A TLS caller must keep its session open until the response.
