# A late redelivery added a removed id back

The manual listed it as a limit.

**Symptom.** A combined addition's load id was forgotten after 25 hours. A queue that redelivered the event after the user had subscribed again opted them out.
`UpdateBatchTest` asserted this outcome, and so was the reproduction.

**Cause.** Combined load ids were only in the blocks that each publisher holds in memory, 8 bytes for each id, so they had to expire.

**Fix.** Collections give each combined load id the same permanent key that other load ids have, 256 versions at a time (`LoadKeyWriter`). A look-up reads that key already, so
additions send no further request. `keyed-versions` records the progress, and a publisher keeps an expired block until it is covered.

The first collection starts at the current version and then works back to version 1. Until it gets there, ids that an earlier release had already forgotten stay forgotten. Holding
that backlog in memory instead could exhaust a writer's heap at the upgrade.

**Rejected.**

- Blocks that never expire: 216 MB of heap a day at 300 additions a second.
- Writing the keys before the acknowledgement: up to 4,096 PUTs in each version's critical path.
- Buckets of hashes in the store: each addition would download a bucket that grows without a bound.

**Test.** `UpdateBatchTest.aCombinedLoadIdNeverExpires`.

**Cost.** One PUT and one object of about 100 bytes for each combined addition, which are never deleted: 26 million a day at 300 additions a second. A collection spends up to about 2 minutes on them.
