# A clock that was ahead lost an addition

Found by an independent model tester, in the review of an unreleased fix.

**Symptom.** After a lost pointer read, `publish --remove` erased a later addition from a machine whose clock was 2 s ahead.

**Cause.** A time in the future counted as old, and a hedged read as prompt.

**Fix.** Both need the confirmation of the store's clock. [load-start.md](../decisions/load-start.md) has the design and its cost.

**Test.** `LoadStartTest.commandTrustsNoWallClockThatIsAheadOrAfterASlowRead`.
