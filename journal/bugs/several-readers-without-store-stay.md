# Several readers without the store stayed members

An independent model tester listed it as a lead in 0.6.0: two of six such readers were still members after 20 s, and the manual promised 2 s.

**Cause.** [By design](../decisions/membership.md), the planner removed none if more than 1% and one were stale, because a store that throttles some would throttle their successors too.
So a zone that had lost the store kept its slots for good, and every caller had to find that out again each second.

**Fix.** Throttling keeps reaching further readers, and a partition does not. A minority that has gained no member for 10 s is treated like one reader, and is removed 2 s later. If another reader becomes stale, they return, as one did before.

**A related defect.** In an outage of all, a member whose report fails once cannot read the lease, and so only answers probes. If all but the planner did, it took itself for the only stale reader and left the list.
One run of the `outage` scenario on starved cores logged such a removal. Those members now count as affected.

**Tests.** `removesNoReaderInAnOutageWhileTheOthersOnlyAnswerProbes`, `MembershipTest.removesAMinorityThatHasLostTheStoreForTwelveSeconds` and `removesNoReaderWhileTheStoreFailsHalfOfThemOrFurtherOnes`. It was not run with processes.
