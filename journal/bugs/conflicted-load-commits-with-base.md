# A load id that got `conflict` committed with a base

An independent model tester sent one load id twice, once or twice with a `base`, and got 409 and then 200. The second attempt dropped an acknowledged addition.
An attempt with a base neither read nor wrote the start record. Also, `base=0` with a future start version and a generated load id got a conflict that a later deletion ended.

- An attempt with a base now uses the start record, which says whether the first attempt named a base. A later base is lowered to the recorded version, and waives no guard that bound the first attempt.
- `base=0` on a segment with ids records version 0.
- An update, rollback or dated load without a base can pass later versions, and an addition reads no start record. So the conflict of such a load with a base also cancels its load id.
- A start version that does not exist yet is refused before any conflict, and that refusal is recorded.

Cancelling after every conflict would have been simpler, but each one costs a pointer write and two bits of the abort filter, and it does not bind a base after an attempt that failed otherwise.

The cost is one conditional PUT and one pointer read for a load that has both a base and a caller's load id.
Tests: `RequestIntegrityTest.loadIdThatGotAConflictNeverCommits` and `copyOfACreationWithAFutureStartUndoesNoDeletion`.
