# A lost store response moved a start version

Found by an independent model tester, on b050df6.

**Symptom.** One lost response to a pointer read let a removal or replacement undo a load that was sent 0.5 s after it. Both got 200.

**Cause.** The start version was the result of the first successful read, 5 s after the request.

**Fix.** A load starts at the latest version that provably precedes its arrival. [load-start.md](../decisions/load-start.md) has the design.

**Tests.** `LoadStartTest.lostResponseDoesNotMoveTheStart`.

**Cost.** See [load-start.md](../decisions/load-start.md).
