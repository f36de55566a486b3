# An idle fleet refused a wide batch, because its own parts overloaded a peer

Found by an independent model tester.

**Symptom.** Two idle readers answered 10,000 ids on a union of 64 uncached segments with 429, where one reader alone succeeded.

**Cause.** A part that does not fit one frame is sent one segment at a time, about 50 at once. The peer admits each as a batch of its own, and refused those that would queue for over 2 s behind the others.

**Fix.** The coordinator also limits the store reads that such requests may cause on one peer, to 2,048 plus one request. That is less than a second of a reader's reads.

**Rejected.** Letting parts queue without a limit would remove the peer's defence against real overload. A reservation for the whole batch needs a new peer message.

**Cost.** Such a batch of large, cached segments has fewer requests in flight to each peer. It was not timed. A store that allows under about 700 reads a second can still make a batch refuse itself.

**Test.** `CheckEngineTest.aWideBatchLimitsTheStoreReadsThatItAsksOfOnePeer`.
