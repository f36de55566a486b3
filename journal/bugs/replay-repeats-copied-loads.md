# The replay after a restore repeated loads that the copy had

An independent model tester found it twice, after [the previous change of the steps](replayed-rollback-has-wrong-target.md).

**Symptom.** A replayed rollback kept the bad load that it had undone, so a list had 11 ids instead of 101. A replayed freeze read a later version of its
operand, and replaced a correct audience. Every command exited with 0.

**Cause.** The steps repeated every load since the start of the copy, but on the copy's state, which already had later loads.

**Fix.** The steps repeat only the loads after each segment's restored version, keep the numbers that the copy has, and pin a query's operands.

**Test.** Both of the tester's scripts pass with the new steps. No code changed.

**Cost.** The operator must read each segment's history, and know the versions that a query load read.
