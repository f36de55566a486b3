# Readers served a stale version after the head and its guard were put back (fixed where a writer runs)

An independent model tester found it. Polls compare only these two keys, so a reader that had missed the later position believed them until the next collection.

| Option | Outcome |
| --- | --- |
| Compare the guard's modification time with a time in its content | Deleting newer versions of a key restores the old time too, and a delayed write would start a false rebuild. |
| Verify each pointer after a start | A million reads for each reader |
| **A third key, outside both prefixes** | Chosen |

A writer remembers the last position that it saw, rebuilds a catalog that falls behind it, and copies it to `members/catalog-position`. A reader reads that key only at its start or after a gap in its polls, and falls back to pointers while the catalog is behind it.

**What remains.** If no writer saw the later position, the store has the same bytes as after a publisher that stopped before its announcement. The next collection announces the version. A reader also misses the fault if new publishes have passed the old sequence number, until the writer's check a second later.

Cost: one write a second from each writer while versions land, and one more round trip before a reader's first fresh poll.

Tests: `CatalogDamageTest.rejectsAHeadThatWasPutBackWithItsGuard`, and `expectedFailureRejectsAnUndoneHeadThatNoWriterHasSeen` for the remainder.
