# On a restored store, a refused load was published again

Found by an independent model tester, in the review of [the exemption for a load's own gap](own-version-floor-drops-load.md). 9157ec8 has it too.

**Symptom.** [A refused load was published](python-refusal-behind-balancer-commits.md) after the policy was relaxed, if its segment had no version since a restore.

**Cause.** The load wrote its gap before its caller was checked, and the check exempts that state.

**Fix.** The caller is also checked before the gap's compare-and-swap.

**Open at that time.** A writer that stalls after that write, or a gap that a failed load has left. `settings/` does not record which of its writes changed the policy.

**Tests.** `abandonedFirstLoadAfterARestoreIsDroppedIfThePolicyChanged` and `expectedFailureAbandonedLoadIsDroppedIfThePolicyChangedAfterItsVersionFloor` in `RequestIntegrityTest`.

**Cost.** One more check in each segment's first load after a restore.

**Later.** 2b6f5856 [records refusals](../decisions/write-preconditions.md#which-refusals-need-a-record). It deleted the check of the caller, its exemption and both tests.
