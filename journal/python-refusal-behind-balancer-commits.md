# Behind a balancer, a refused load was published later (open)

Found by an independent model tester.

**Symptom.** nginx resent a replacement from a paused writer to a second one, whose policy check refused it. Python raised `GuardRefusedError`.
The policy was then relaxed, and the first writer resumed and published the load. It cannot replace a later version.

**Cause.** The client cannot see a balancer's resend, and a refusal depends on a policy that can change.

| Option, none built | Objection |
| --- | --- |
| Report every refusal as an unknown outcome | Ordinary refusals would lose their error |
| Drop a replacement whose connection has closed | A load that outlasts a balancer's timeout would never commit, and a partition delivers no close |
| Record the refusal under the load id | The documented repeat with `override_policy` has the same load id |
| Record it under an id of the attempt | It would work, but needs a new parameter, a record for each refusal and one more read before each commit |

**Test.** `tools/known-issues/test_balancer.py` has the expected failure.
