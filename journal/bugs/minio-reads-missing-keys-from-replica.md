# Production read the keys that a writer created on its MinIO replica

I found it while repeating the script of [a replica's forwarded updates](replica-forwards-to-original.md). MinIO answers the GET of a missing key from its replication target. A writer on the replica creates history records that the original lacks,
so production's `@latest` checks got `corrupt_data`, saying that a later version exists. Production could also take the replica's abort records for its own, and refuse a load.

MinIO does not pass on a request that has the header `X-Minio-Source-Proxy-Request`, by which its sites avoid a loop. Every GET of a whole key now has it.

- Confirming each unexpected key by a listing would cost a round trip, and every caller would have to know which keys it expects.
- `mc replicate update --proxy disable` has the same effect, but leaves the default unsafe.
- A reader's ranged reads go without it. They name an immutable object and verify its checksums, so a replica's bytes are as good.

Cost: 37 bytes a request. A key that the original has lost now reads as missing, even if the replica has it.

Test: `MinioReplicaTest`, whose server imitates MinIO, because setting up replication needs `mc`.
