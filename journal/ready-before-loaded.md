# After a restart of the fleet, a reader is ready alone and empty (open)

The project's earlier runs recorded it, and an independent model tester reproduced it on b050df6.

**Symptom.** The first ready reader has nothing cached, and fails checks of data that was hot.

**Cause.** `Planner.updateTopologies` skips the handover while under half of the target's members are serving.

No fix has been attempted. `test_a_ready_reader_answers_after_a_restart_of_the_fleet` in `tools/known-issues` shows it.
