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
