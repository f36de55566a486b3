# One wrong clock let a removal pass an addition below a repair

An independent model tester held a removal's first pointer read, added its id, and ran a repair whose clock was 1.5 s behind. The removal took the repair's version as its start and erased the addition.
A repair wrote no send time, and `StartSelector` took a missing one as confirmed by the store's clock.

A repair's version now has the send-time notes of any other. A record without them, from an earlier release, counts as earlier only if its commit precedes the load on the store's clock.
The second change alone would have made every load in the 2-3 s after a repair conflict.

A repair that publishes a version first measures the store's clock, which takes up to 1.5 s. In the first 30 s of a copied store, wall clocks still decide for a record without the notes.

Tests: `LoadStartTest.commandUndoesNoLaterAdditionBelowARepairWhoseClockIsBehind`, and `commandOnAnotherMachineReplacesTheVersionOfARepairAtOnce` against false conflicts.
