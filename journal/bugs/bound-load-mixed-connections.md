# A writer whose connections reach two stores commits pointers to missing objects

An independent model tester found it while testing [the confirmation of the store](bound-load-commits-in-another-store.md); 0.6.0 has it too. After a change of DNS or of a TCP balancer, open connections reach the old store and new ones another with the same bucket name, segments and credentials.
An upload can then go to one and its pointer to the other. 4 and 2 of 8 segments answered `version_expired` afterwards, and once an acknowledged addition was only in the other store.

The confirmation is a separate request on any pooled connection, so it says nothing about the connection that carried the upload.

| Option | Outcome |
| --- | --- |
| Look the object up before the swap | That request can reach the other store too, and a record or announcement can still go astray. |
| Close all connections when another fingerprint is seen | Leaves the time until then. |
| Check each new address | Misses a TCP balancer, and Amazon S3 changes addresses all the time. |
| Check each new connection, and let the running server follow a change | Every load, batch, announcement and collection would have to carry the store that it began in. |
| **Check each new connection, pin the client to one store for life, and replace the whole server on a change** | Chosen. No state spans two stores. |

The AWS SDK's client has no hook for a new connection, so `ConnectionCheckingHttpClient` drives the same Apache client itself. The check's GETs go through the SDK, which signs them, onto the connection under check.
`StorePin` compares `guard/origin` and `guard/conditions` with what the first connection saw. `RestartingWriter` then closes the server and its client, and starts new ones on the same port.

Wrong guess: I first compared only the fingerprint, the time of `guard/conditions`, and the tester's script still lost an id, with no warning. It creates both stores at once, and that time has a resolution of 1 s. The origin's content is random. The probe key is still needed for a disk snapshot, which has the same origin.

Cost, counted and not timed:

- Two GETs for each new connection, and for each request until the first publish has created both keys. Open connections cost nothing.
- With MinIO every conditional PUT used to close its connection, which would have put those GETs into each load. This client closes it only after a refusal.
- A writer's ranged reads use the SDK instead of `RangeClient`, whose connections are not checked.
- A restart resets the clients' connections and the metrics. Deleting or rewriting either key causes one too.

Commands that publish, collect, repair, back up, cancel or change a policy use `StorePin` too, and fail when it refuses a connection. They check only the origin, with one GET: most of their connections are new,
and a store that ignores conditions rewrites the probe key, which would replace the message that says so. So a command does not tell a disk snapshot apart. A corrupt origin is not pinned, because the publish replaces it.

Still open:

- Readers. A reader needs the check in `RangeClient`, where it would delay the first read of each connection, and a restart would empty its cache.
- `restore`, whose store has no identity yet, `rebuild-catalog`, which uses `RangeClient`, and the commands that only read.
- An HTTP proxy or balancer can send the requests of one connection to different stores, and without keep-alive no check can precede a request. Connections through `HTTPS_PROXY` and to the shards of a test store are not checked.
- A store has no identity before its first publish.

Tests: `MixedConnectionsTest`, with a TCP proxy and two stores, and `CheckedConnectionContractTest`. The earlier expected-failure test switched stores by key inside one `ObjectStore`, which has no connections. It now stands for the HTTP balancer: `IdentityCheckingStoreTest.expectedFailureAnUploadThatReachesAnotherStoreIsNotCommitted`.
