# A pause during a TLS handshake started a load late

Found by an independent model tester, on ca33540.

**Symptom.** A writer paused between a ClientHello and its reply, or just before the headers of a streamed body. The load erased an addition that
another writer had acknowledged a second later.

**Cause.** `ArrivalSorter` dated a request by the kernel's receive times. They show neither a pause before a reply, nor the arrival of any but the latest bytes.

**Fix.** The event loop measures its own stalls with a heartbeat, and a request is dated back by all stalls since its connection was accepted.
Dating it at the connection instead would give a false conflict to a client that connects in advance.

**Failed attempt.** The first version also recorded the earlier time as the version's send time, which other loads use as an upper bound.
A model tester's review showed that a removal then erased a later addition. A load now has both bounds (`requestAfterAStallDoesNotPrecedeAnEarlierLoad`).

**Test.** `ArrivalOrderTest.requestWhoseBodyArrivesLaterInTheStallUndoesNoLaterLoad`.

**Cost.** A writer's event loop wakes 100 times a second.
