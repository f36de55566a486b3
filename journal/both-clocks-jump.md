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

So the promised 10 minutes hold through any jump. A longer retention also does, if the machine that wrote the mark deletes the version.
Elsewhere a double jump can still cut it to 10 minutes: a process that shares no monotonic clock with the mark
receives the same bytes after the jump as after a real wait.

## Tests

`GarbageCollectorTest.jumpOfBothWallClocksDoesNotShortenRetentionForNewCollectorsOnOneMachine`,
`collectorOnAnotherMachineObservesAnExpiredMarkForTenMinutes` and `markWithoutAMonotonicTimeExpiresAfterItsObservation`.

The fault test reached collections in short runs through this very bug, and its checker added the jumps to every age. It now moves the marks' monotonic
readings back for three quarters of the segments, which simulates elapsed time. The other quarter get only the jumps, and the
checker requires 10 real minutes for them.

## Cost

A mark has two more fields. Earlier releases take it for corrupt and write it again, which only restarts its retention time.
`roost gc` runs for 10 minutes if an expired mark comes from another machine, an earlier boot or an earlier release, and always outside Linux.
A writer on a new machine deletes no replaced version for its first 10 minutes.
