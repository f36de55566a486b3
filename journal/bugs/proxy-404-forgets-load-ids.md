# A proxy's 404 counted as a missing key

An independent model tester put a proxy without a route before the store. A writer forgot load ids and applied repeats again,
`rebuild-catalog` dropped a segment, and services stayed ready while they reported `corrupt_data`. Two such replies also passed the
probe of conditional writes.

Any 404 but `NoSuchBucket` meant a missing key, and for a PUT a failed condition. Both now need `NoSuchKey`; the rules are in
[empty-200-acknowledges-missing-object.md](empty-200-acknowledges-missing-object.md), and `S3RepliesTest` checks them.

Three callers would still have mishandled a key that really disappears:

| Caller | Mistake | Fix | Test |
| --- | --- | --- | --- |
| `EvidenceWriter` | Alternated between a refused write and an empty read without end | Backs off, within the retry timeout | `InconsistentStoreTest` |
| `StoreIdentity` | The same | Fails after four writes, and its thread backs off | `StoreIdentityTest` |
| `PointerTransaction` | After a first publish lost its swap's response, a missing pointer proved that the swap had failed | Only a higher revision proves that | `InconsistentStoreTest` |

An endpoint that is no S3 server now fails after 30 s of retries, and not at once.
