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
By the code that is wrong: concurrent reads of the pointer keep moving the position that swaps and responses wait for. [Measured](../decisions/cost-of-the-0.7.0-fixes.md) together with other fixes, an unsubscribe takes 0.15 s longer.

Tests: `IdentityCheckingStoreTest`.
