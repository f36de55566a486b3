# A resent dated freeze published the union of two results

Found by an independent model tester, on 932d20be.

**Symptom.** The second copy of a freeze with `as_of` and no load id read newer operands. Both results had one time, ties go to additions, and the audience got a set that the query never had.

**Cause.** Dated loads got no derived load id, because a second copy was assumed to change nothing. That holds only if both copies have the same ids.

**Fix.** The writer and the command derive a freeze's load id from its query, its time and the segment's last undated version.

**Rejected.** A digest of the request alone, for all dated loads: the replay of a list's events after its deletion would be acknowledged and not applied. That is why the undated version is part of the id.
Status 428 would have broken a documented request.

**Remainder.** The Python client gives each call its own load id, so a job that runs again still unites two results. Omitting that id was assessed and not built: the client could no longer cancel a failed call, or name it in `OutcomeUnknownError`.

**Test.** `SegmentEndpointsTest.aResentDatedFreezeIsOneLoadUntilADeletion`. The fault test repeats freezes of an operand that keeps changing.

**Cost.** A guard's refusal now binds the identical freeze, so another try needs a load id, another time or an override.
