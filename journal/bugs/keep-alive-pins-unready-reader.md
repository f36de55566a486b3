# Behind a load balancer, clients stayed on an unready reader

Found by an independent model tester, on b050df6.

**Symptom.** One reader lost the store. Clients with an open connection to it failed every call, while a new client at the same address was answered.

**Cause.** A balancer decides once for each connection, and neither side closed it.

**Fix.** An unready reader ends an HTTP connection after its response. The Java client reconnects to a given address that reports `store_unavailable`, unless the reader has begun other work
on that connection. Both keep a connection for its first second, so an outage of all readers causes no flood of handshakes.

**Tests.** `ReaderServerTest.endsAnHttpConnectionWhileItIsUnready` and `FailoverTest.reconnectsToAGivenAddressWhoseReaderHasLostTheStore`.

**Cost.** In a store outage, each active connection of those kinds is opened again once a second.
