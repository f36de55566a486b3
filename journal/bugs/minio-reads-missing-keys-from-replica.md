# Production reads the keys that a writer creates on its MinIO replica (open)

I found it while repeating the script of [a replica's forwarded updates](replica-forwards-to-original.md). MinIO answers the GET of a missing key from its replication target. A writer on the replica creates history records that the original lacks,
so production's `@latest` checks got `corrupt_data`, saying that a later version exists: once in each of four runs of 40 s. No id was lost in those runs.

By reading only, production could also take the replica's abort records and load keys for its own, and so refuse or skip a load.

Such a store breaks the assumption that a missing key reads as missing. No fix was attempted. Confirming each unexpected key by a listing, which MinIO does not pass on, would be exact. It has no test yet.
