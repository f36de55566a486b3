# A cancelled load committed if the pointer was put back during its upload (partly fixed)

An independent model tester found it by reading, in 0.6.0 too. A cancellation changes the pointer, so that the load's compare-and-swap fails. If the earlier pointer is then put back, the swap succeeds.
The load noticed the damage only after it had recorded and announced the version, and the repair kept it.

A load that has taken over 1.5 s now compares the settings' copy with its pointer before the swap, and gets `corrupt_data`. A prompt load does not, because that read would add a round trip to every commit of a busy list.

**Remainder.** Both events within those 1.5 s, or while the swap itself stalls. A check between the swap and the record would see them, but the version is then in the pointer, where `@latest` serves it.
The repair would have to drop it, as a lost version, which also makes every earlier load id apply again. We did not build that.

**Tests.** `PointerDamageTest.aSlowLoadWhoseCancellationWasUndoneByARestoreDoesNotCommit`, and the expected failure beside it.
