# A planner without the store kept planning

An independent model tester listed it as a lead in 0.6.0. I reproduced it with the state machine in virtual time, not with processes.

**Symptom.** The planner alone lost the store. It removed itself from the member list, and kept answering the others. A reader that restarted meanwhile formed a second fleet. Answers stay correct, but both fleets load the same data.

**Cause.** The planner cannot verify a new reader's registration, so that reader takes the lease. The planner cannot read the lease either, and members read it only after a failed report.

**Fix.** A planner stops when it has been out of its own member list, and unable to read the lease, for 2 s. By then the members have that list. In an outage of all readers nobody is removed, so the planner stays.
A reader without the store that is not the planner answers reports with `reader_unavailable`, so the members skip the 10 s that they grant a starting planner.

**A second defect.** A report that was being sampled when the planner stopped started a new one, without reading the lease. The test found that, because both happen in one tick.

**Cost.** One change of planner, with about 3 s without plans by the timeouts.

**Test.** `MemberStateMachineTest.aPlannerStopsIfItAloneHasLostTheStore`.
