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

Commands use `StorePin` too, and fail when it refuses a connection. After their first connections they check only the origin, with one GET: most of their connections are new,
and a store that ignores conditions rewrites the probe key, which would replace the message that says so. A corrupt origin is not pinned, because the publish replaces it.
`restore` now creates the origin right after its mark, and refuses a store that has an origin without that mark. A backup location is pinned by its probe key, from its second backup on.

## Readers

I put a reader behind a TCP balancer that alternated between two stores, with 12 bound clients for 15 s. 490 answers were the other store's, and most segments ended up as `corrupt_data`. Now all 12,241 answers were right.

`RangeClient` runs the same check, and a reader's four clients share one pin. What should follow a refusal was the hard part:

| Option | Outcome |
| --- | --- |
| Restart in place or exit, as a writer does | Rewriting or losing `guard/origin` would empty every cache of the fleet at once. |
| Never follow | A reader would stay unready after a move of its bucket, which 0.6.0 survives. |
| Follow at the first refusal | A read could come from one store and its confirmation from the other. |
| **Refuse, and follow only after 8 refusals in a row over 1 s, and then 2 s without any store** | Chosen, as `FollowingStorePin`. The 2 s outlast every proof of freshness, and the store id is refreshed before the next response counts. That is the case of [one store at a time](bound-clients-read-another-store.md). |

A key can also change within the store: it is lost, damaged, or restored in place. No time or content tells that from another store, but an open connection does. If the catalog's client returns the same new version, the pin takes it without a refusal.

Misses pay nothing. An object's key has a nonce and its bytes are verified, so their connections are checked only after a 404, which would become `version_expired`. After the first refusal they are checked like the others.

While counting round trips I found that a poll's limit of 1.9 s would have become a livelock at about 0.5 s for each response: the interrupt closes a connection, and the next poll then needs a check too. The limit now applies to each request of a poll.

Cost, counted: one GET for each new connection for polls, pointers and the fleet, and a second on the first ones. A switch to another store takes 3 s longer. `ls`, `verify` and `restore` read ranges through the SDK.

## Still open

- An HTTP proxy or balancer can send the requests of one connection to different stores, and without keep-alive no check can precede a request. No S3 response names its store, so nothing else can. Connections through `HTTPS_PROXY` and to the shards of a test store are not checked.
- A store has no identity before its first publish.
- Only a writer tells a disk snapshot apart that has kept `guard/origin`, so the manual now deletes that key too.
- A reader that has followed to another store and back refuses the segments whose versions were higher there, as before, until it is restarted.

Tests: `MixedConnectionsTest`, with a TCP proxy and two stores, `StorePinTest`, `PollingStoreContractTest` and `CheckedConnectionContractTest`. The earlier expected-failure test switched stores by key inside one `ObjectStore`, which has no connections. It now stands for the HTTP balancer: `IdentityCheckingStoreTest.expectedFailureAnUploadThatReachesAnotherStoreIsNotCommitted`.
