# Comparing repeats without a permanent checksum

Three promises meet in an update's record: a repeat gets its version at any age, other content gets `invalid_argument`, and the ids are erased after the update retention.
Any permanent test that tells one 32-bit id from all others also finds it, by search. So after the erasure, the second and third cannot both hold exactly.

| Option | Outcome |
| --- | --- |
| SHA-256 in the record | It ends collisions, but 2^32 hashes still find the id. |
| A keyed hash, whose key is erased with the ids | It needs the same read as comparing the ids, and a new format. |
| Only the counts in the record | Built first. `aCombinedLoadIdNeverExpires` failed: a producer whose counter restarts after 90 days would get 200 for every unsubscribe, and none would apply. |
| After the erasure, acknowledge only if the membership agrees | A token with only `add` could test any id. |
| After the erasure, refuse every repeat | It stops a consumer that replays old events. |
| **The stored ids while they are kept, and 8 bits of the checksum for ever** | Chosen. |

The 8 bits are the same function in every record, so more records of an id reveal nothing more: 2^24 ids remain. They detect 255 of 256 reuses, so a systematic one fails within its first requests.
Someone with a few candidates can still rule most of them out. With `--update-retention 0s` the comparison stays exact.
`LoadIdTest.expectedFailureARepeatWithOtherIdsIsRefusedAfterTheUpdateRetention` shows a reuse that passes.

`UpdateMatcher` reads the ids on the caller's thread, outside the batch. A first attempt reads nothing, and a repeat one object, which the repeats of a version share.
A test's bound on history reads therefore rose by one for each repeat. If the ids are damaged, the summary decides.

A refusal is recorded for the summary too, so one in 256 other inputs of the same size gets the recorded error and needs a new load id.

## Checksums that remain

Replacements, and updates of over 2^20 ids, are still compared by CRC32C, length and cardinality. A mistake passes about once in 2^32. Forgery needs the same token name, whose holder could publish those ids anyway.
A stronger permanent hash of a whole version would make [the search between neighbouring versions](../bugs/history-checksum-reveals-erased-id.md#what-remains) exact.
