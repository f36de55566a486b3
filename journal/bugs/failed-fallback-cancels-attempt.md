# A failed fallback cancelled a peer's attempt

**Found by** a model's reading of `HedgedCall`. Reproduced in a unit test, not on real processes.

**Symptom.** A reader hedges a slow part of a count or check with its fallback. If that was refused, the request failed, although the peer could still answer.

**Cause.** Every failure of the fallback ended the call.

**Fix.** While a responsive peer has an attempt in flight, a failed fallback is dropped like any failed hedge. If that peer is then lost, the fallback
starts again. An error that is the same on every reader, such as `version_expired`, still ends the call.

**Tests.** `readerKeepsAResponsivePeersAttemptWhenItsFallbackFails` and `readerFailsWhenItLosesThePeerAfterItsFallbackFailed` in `HedgedCallTest`. Both fail without the fix.

**Cost.** If the peer fails too, the caller gets the error later.
