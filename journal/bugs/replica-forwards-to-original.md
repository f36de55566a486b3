# A writer on a replica removed ids from the original

An independent model tester found it. Replication keeps modification times and copies each renewal of the leader's hint, so the replica had the same store id and a live hint. [The earlier fix](copy-forwards-to-original.md) had put the id in the hint's key, which cannot tell such a replica.

The missing fact is whether the forwarder's writes reach the leader's store. A forwarder now stores a nonce when it picks a leader, and sends it with each request. The leader lists that key once, and otherwise answers 429, after which the forwarder publishes the update itself.
The nonce is part of the existing header, so a leader of 0.6.0 refuses such a request too.

My first version read the nonce with a GET. It passed the unit test and failed on real MinIO, which answers the GET of a missing key from its replication target, so the original found the replica's nonce. It does not do that for listings.

A challenge through `/readyz` was rejected, because it would let callers without a token cause store reads.

Cost: one write, read and delete for each choice of a leader. A killed writer leaves its one-byte key. A replica's writer still sends its callers' token to the original's leader. Replication in both directions defeats the proof, as it does the conditional writes.

Tests: `UpdateRouterTest.aReplicaWithTheSameStoreIdDoesNotChangeItsOriginal`.
