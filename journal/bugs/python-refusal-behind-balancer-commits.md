# Behind a balancer, a refused load was published later

Found by an independent model tester.

**Symptom.** nginx resent a replacement from a paused writer to a second one, whose policy check refused it. Python raised `GuardRefusedError`.
The policy was then relaxed, and the first writer resumed and published the load. It cannot replace a later version.

**Cause.** The client cannot see a balancer's resend, and a refusal depends on a policy that can change.

**Fix.** Before each compare-and-swap, a load whose caller has closed the connection is dropped if `settings/` shows a change since its arrival, on the store's clock (`PolicyChangeCheck`).
The case failed on 9157ec8 with nginx and passes now. 30 half-closed loads, half of them directly after a policy change, all committed.

**Cost.** Two store requests for each attempt of an abandoned load. A collector's fence or a restored copy of the settings drops such a load too.

**Open at that time.** The writer misses the close, the policy changes within 2 s of the arrival, or the load commits between the change's two writes.
So is a refusal with another cause that ends, such as a missing operand or a token that only one writer accepts.

| Other option, not built | Objection |
| --- | --- |
| Report every refusal as an unknown outcome | Ordinary refusals would lose their error |
| Drop every replacement whose connection has closed | A load that outlasts a balancer's timeout would never commit, and a partition delivers no close |
| Record the refusal under the load id | The documented repeat with `override_policy` has the same load id |
| Record it under an id of the attempt | It would work, but needs a new parameter, a record for each refusal and one more read before each commit |

**Tests.** `RequestIntegrityTest.abandonedLoadIsDroppedIfThePolicyChangedAfterItsArrival`. `tools/known-issues/test_balancer.py` has the case on real processes.

**Later.** 2b6f5856 [records refusals](../decisions/write-preconditions.md#which-refusals-need-a-record), which every copy reads before it commits. It deleted `PolicyChangeCheck` and its unit tests.
`test_a_refused_load_is_not_published_after_the_policy_is_relaxed` in `tools/known-issues/test_balancer.py` covers a missed close.
