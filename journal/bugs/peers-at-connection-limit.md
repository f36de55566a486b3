# A reader could not join while the planner was at its connection limit

**Found by** an independent model tester, as a lead. I reproduced it with 200 idle connections to a planner that allows 128. A new
reader was ready alone after 28 s, so it would have read everything from the store.

**Cause.** Peers share the port with clients, and their reports were refused like any request. The lease stayed valid, so no
other reader could become the planner.

**Fix.** A connection over the limit stays open if its first request is a peer message. Such connections take at most 128 of the 256
slots for excess connections, so the descriptor budget is unchanged. The reader then joined after 4 s, as without the limit.

**Test.** `PeerConnectionLimitTest`, with and without TLS.

**Cost and limits.** Fewer slots may be left for refusals. A 129th such peer is refused. So are new connections for fills and forwarded
checks, whose callers move to another reader.
