# A writer acknowledged a bound client's loads in another store

An independent model tester found it. The store id was read every 5 s, so for that long after a change of the endpoint's target, loads committed there.

`IdentityCheckingStore` reads the store's fingerprint after the last response for a pointer, before it replaces that pointer and before the request is answered. The compare-and-swap ties the write to the read.

| Option | Outcome |
| --- | --- |
| Refresh more often | Only shortens the window |
| Confirm after each pointer read | Doubles the requests of a catalog rebuild |
| Confirm only before the acknowledgement | A deletion would already have changed the other store |
| **Before the swap, and after it beside the announcement** | Chosen |

While reading the code I found that a store in which no server had run yet adopted the running server's id for good. A different origin key now marks it as another store.

It assumes that the endpoint leads to one store at a time. [Mixed connections](bound-load-mixed-connections.md) need a check of each connection; this one stays for an HTTP proxy that changes its target and keeps its clients' connections.

Cost: one round trip before a swap that follows a read, and one for a request that only reads. I expected a stream of versions to wait for none, because one confirmation follows a swap and precedes the next.
By the code that is wrong: concurrent reads of the pointer keep moving the position that swaps and responses wait for. [Measured](../decisions/cost-of-the-0.7.0-fixes.md) together with other fixes, an unsubscribe took 0.15 s longer.

Now a read does not move the position if, within 2 s, this writer wrote its ETag, or read that ETag with the same modification time. A copy of the keys has other times, and can hardly have a pointer that young.
The ETag alone would not do: an idle segment's pointer is the same in every copy. A disk snapshot is told apart only after those 2 s, unless its connections are checked.

| Sequential round trips for confirmations, under a stream of updates; counted, not timed | 0.6.0 | 0.7.0 | Now |
| --- | --- | --- | --- |
| A removal's `GET .../version` at the leader | 0 | 1 | 0 |
| The same at another writer | 0 | 1 | 1 for the first read of each version |
| Before each swap, which also delays the batches behind it | 0 | 1 | 0 |
| Before the response | 0 | 1 | 0: it runs beside the announcement |

Tests: `IdentityCheckingStoreTest`.
