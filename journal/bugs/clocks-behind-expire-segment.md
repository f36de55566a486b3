# Two clocks that were behind expired a new version

`--expire-after` needed three clocks to agree: the publisher's and the store's time of the version, and the [clock log](both-clocks-jump.md) since the latter.
The log discards a range that the store's clock repeats, but only if a collector reads the clock meanwhile. Take a store and a publishing job on one machine,
whose clock is 100 days behind between two collections. The version is dated inside the log's measured range, and the next collection deleted the segment, with the
addition that had just been acknowledged. The tests had shifted each clock alone. Retention marks are safe, because a collector writes them just after a reading.

| Option | Outcome |
| --- | --- |
| Bound a version's time by its predecessor's or the policy's | A temporary segment gets its only version and its policy in the same minute. |
| A collector remembers which versions it has seen | Nothing protects a scheduled `roost gc`. |
| Publishers compare the store's clock with the log | One more read in every load, and a segment is published before it has the policy. |
| **A collector writes a marker when it first sees the version, and the age counts from that** | Chosen. It replaces the read of the record, and adds one write for each version of an expiring segment that a collection sees. |

The cost: a segment lives longer by the time until a collection reads its pointer, and one that gets the policy long after its last version lives for the whole period.
A clock that is behind for both the publication and the marker, but not for the reading that precedes the marker, would have to jump within one collection.

Test: `LifetimeTest.twoClocksThatWereBehindAtThePublicationExpireNoSegment`, which failed before the fix. Four other tests there now run a collection before the time passes.

## What remains

The update retention has the same weakness, if both clocks were behind by more than the retention. The ids are deleted in order, so they go early only by the time since the
previous update. No membership changes: `history --id` starts later, and a load that needs the ids gets `version_expired`. The same fix needs a series of markers
for every segment with updates, about a million writes a day at the peak scale, and was not built. `expectedFailureTwoClocksThatWereBehindAtThePublicationKeepTheUpdate` shows it.

## The search

`LifetimeModelTest` compares the ids, each id's history and both lifetimes with a model, through combined and pipelined updates, event time, repeats, killed publishers and collectors,
rollbacks, deletions, backups, copies, rebuilds and repairs. It found no fault in 40 seeds. This one was found by reading.
