# A resent dated freeze published the union of two results

Found by an independent model tester, on 932d20be.

**Symptom.** The second copy of a freeze with `as_of` and no load id read newer operands. Both results had one time, ties go to additions, and the audience got a set that the query never had.

**Cause.** Dated loads got no derived load id, because a second copy was assumed to change nothing. That holds only if both copies have the same ids.

**Fix.** The writer and the command derive a freeze's load id from its query, its time and the segment's last undated version.

**Rejected.** A digest of the request alone, for all dated loads: the replay of a list's events after its deletion would be acknowledged and not applied. That is why the undated version is part of the id.
Status 428 would have broken a documented request.

**Other load ids.** The Python client gives each call its own load id, so a job that ran again still united two results, as did a freeze with a base. Now a freeze whose time is that of the segment's latest replacement
searches the replacements since then for one with its query. If it finds one, it publishes the base unchanged, with that version's `source_versions`. The search runs on the base of the compare-and-swap, so it holds for concurrent freezes too.
It needs no new note, and so covers the versions of earlier releases. A freeze that a repair has undone, or whose record is lost, applies again.

A freeze that precedes its segment's undated ids is recorded as an update. The first version followed the links of additions to find it. An independent model reviewer showed that this missed a freeze that only removed ids,
and blocked a list's events for 58 s after 1,000 versions. Now a bisection finds the first replacement of that time (`EventTimeTest.aRepeatFindsAFreezeThatPrecedesTheUndatedIdsInFewReads`).
So such an early freeze is still united with its repeat if another replacement with exactly its time came first.
From the code, and not reproduced, the bisection can also miss it if it meets the lost record of an earlier version, or a run that a repair has undone.

Omitting the client's id was rejected, because it could no longer cancel a failed call. So was `conflict` for the second run, which would fail an ordinary retry of a job. If the second result won, the set would depend on the order of delivery.

**Test.** `SegmentEndpointsTest.aResentDatedFreezeIsOneLoadUntilADeletion` and `aDatedFreezeKeepsItsFirstResultUnderAnotherLoadId`. The fault test repeats freezes of an operand that keeps changing.

**Cost.** A guard's refusal now binds the identical freeze, so another try needs a load id, another time or an override. A repeat under another load id writes one more version, and to read newer operands it needs a later time.
