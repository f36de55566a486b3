# Retention ended early if both wall clocks jumped

The project's own earlier notes listed it as a limit. After the store's and the collector's clocks moved 20 minutes ahead,
a version was deleted about 10 s after its replacement.

## Cause and fix

A mark's age came from two wall clocks. It must now also pass on a monotonic clock.

| Option | Result |
| --- | --- |
| Each collector observes a mark for the whole retention time | A writer that restarts daily never ends a 7-day retention. |
| Each collector observes it for 10 minutes | Every `roost gc` that deletes a version takes 10 minutes. |
| The mark holds Linux's boot id and a monotonic reading | A job that gets a new machine for each run never deletes. |
| The third, and the second for a mark of another machine or an earlier release | Chosen. `roost gc` waits and collects again if it must. |

So the promised 10 minutes hold through any jump. But that first fix let a double jump cut a longer retention to 10 minutes on another machine.

Collectors now also add up their measurements in `ClockLog`: the intervals of the store's clock in which some monotonic clock advanced as far.
A mark of another machine expires only when their union since the mark reaches the retention time. Intervals beyond the store's current time are cut,
so that a clock that moved back cannot use them twice. Progress in each mark was rejected, since a 7-day policy can have 100,000 marks to rewrite. So was one
shared counter, which counts twice while two writers overlap.

Time that no machine measured cannot count: a new machine receives the same bytes after a jump as after a real wait. The choice is between deleting early and
deleting late, and Roost now deletes late.

The clock's id was Linux's boot id, which time namespaces share although their monotonic clocks differ. It now includes the namespace's offsets.
The loads' `MonotonicClockId` was tried first, but it changes at each step of the wall clock or suspension, and `roost gc` would then wait. Clones of one running virtual machine still share an id.

## Tests

`GarbageCollectorTest.jumpOfBothWallClocksDoesNotShortenRetentionForNewCollectorsOnOneMachine`,
`jumpOfBothWallClocksDoesNotShortenRetentionOnAnotherMachine`, `retentionAddsUpAcrossMachinesWithoutTheJumpOrOverlaps`,
`timeThatTheStoreClockRepeatsIsNotCountedTwice` and `markWithoutAMonotonicTimeExpiresAfterItsObservation`.

On real processes, with marks of b050df6 and both clocks two hours ahead, `roost gc` ran for 913 s. It then deleted a version with the default retention, and kept one with a policy of an hour.

The fault test reached collections in short runs through this very bug, and its checker added the jumps to every age. It now moves the marks' monotonic
readings back for three quarters of the segments, which simulates elapsed time. The other quarter get only the jumps, and the
checker requires 10 real minutes for them.

## Cost

A mark has two more fields. Earlier releases take it for corrupt and write it again, which only restarts its retention time.
Each collection reads and writes the log. Without a writer, jobs that each get a new machine measure only 15 minutes a run, so a long retention lasts much longer.
Marks of earlier releases wait for their whole retention time again.
`roost gc` runs for 15 minutes if an expired mark comes from another machine, an earlier boot or an earlier release, and always outside Linux.
A writer on a new machine deletes no replaced version for its first 10 minutes.

## Exact rules in 0.6.0

The details behind the garbage collection in docs/storage.md and docs/administration.md.

Any number of collectors may run, and any may stall. A collector lists objects, then reads the catalog, then reads
the pointers whose listed ETag differs from the catalog or whose objects or marks need an action. A mark's age is the smallest of its ages on the
store's clock, the collectors' wall clocks and the monotonic clock of the machine that wrote it. A collector on another machine must
instead have listed the mark for 10 minutes by its own monotonic clock, and counts only the intervals in `collectors/clock-log`.
Two collections on one machine add the time between them to that log, unless the store's clock jumped. Other ages come from the store.

| Object | Deleted when |
| --- | --- |
| Replaced version | A collector saw a newer version in the catalog and wrote a mark, and the mark is older than the retention time plus 5 s |
| Upload that lost its version | It is first seen |
| Upload that was never published | It outlived the grace period, and an earlier collection raised the pointer's epoch. Its publisher, if alive, uploads again. |
| Change set | Its object is deleted, or is missing after the grace period. |
| Incomplete multipart upload | It outlived the grace period. Its publisher, if alive, uploads again. |
| Unused snapshot | It outlived the grace period, and the head's epoch was raised |
| Mark | No older version's object remains |
| Announcement hint | It is a minute old |
| Update ids, and index blocks that hold them | The update retention has passed on both wall clocks and in the clock log |

The collector also announces committed versions whose publisher died, and rebuilds a damaged catalog. It writes missing
records and missing or old settings. For that a new collector also verifies every other pointer once, 1,024 at random in each collection. A mark that is empty, as those of
0.2.0 are, corrupt, or dated more than the retention time ahead is written again, which restarts its retention time.

The collector reads the policy again before it deletes each replaced version, oldest first. It reports a segment whose pointer or
current object is unreadable or damaged, and deletes none of its objects. It never deletes
an object without a pointer, and ignores keys that Roost cannot have written. If it may not list multipart uploads, it
reports that and completes the other steps.

Deleting a replaced version takes two runs: the first starts its retention time, and one after that time deletes it.
The time must have passed on the store's clock, the collector's wall clock and a monotonic clock. If the first run was on another
machine, before a reboot or outside Linux, only time that collectors measured counts: `roost gc` prints
`await_retention`, waits 15 minutes and collects again. Interrupting it is safe. For a longer retention, run a writer or keep the job on one machine.

A version can be pinned or rolled back to until then. A longer policy retention also stops a running collection, except for
the one delete request that it has begun.

`--update-retention` and `--expire-after` count only time that collectors measured: while a writer runs, or between two runs of `roost gc` on one machine.
A new collector learns the policies of 1,024 idle segments in each run.

A collection has up to 256 requests in flight, and halves that whenever the store throttles one.
A collection verifies every byte of a segment's current object before it deletes another. If that object is damaged, it
reports the segment and keeps its older versions.

A version or policy change during a collection keeps a segment that `--expire-after` would delete.
