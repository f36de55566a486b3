# On a restored store, a refused load was published again (partly fixed)

Found by an independent model tester, in the review of [the exemption for a load's own gap](own-version-floor-drops-load.md). 9157ec8 has it too.

**Symptom.** [A refused load was published](python-refusal-behind-balancer-commits.md) after the policy was relaxed, if its segment had no version since a restore.

**Cause.** The load wrote its gap before its caller was checked, and the check exempts that state.

**Fix.** The caller is also checked before the gap's compare-and-swap.

**Still open.** A writer that stalls after that write, or a gap that a failed load has left. `settings/` does not record which of its writes changed the policy.

**Tests.** `abandonedFirstLoadAfterARestoreIsDroppedIfThePolicyChanged` and `expectedFailureAbandonedLoadIsDroppedIfThePolicyChangedAfterItsVersionFloor` in `RequestIntegrityTest`.

**Cost.** One more check in each segment's first load after a restore.
