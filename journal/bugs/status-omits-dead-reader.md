# `roost status` omitted a dead reader

Found by an independent model tester, on b050df6.

**Symptom.** `roost status --reader A,B` exited with 0 a few seconds after B had crashed.

**Cause.** It asked only the current members, from which the planner removes a dead reader.

**Fix.** It also asks every given address. One that is not in the member list gets a row unless it is serving, in which case it is another name of a member or a load balancer.

**Test.** `QueryCommandTest.statusReportsAGivenReaderThatIsNoMember`.

**Cost.** A list with a retired address now exits with 1.
