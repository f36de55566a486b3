# Replaced versions outlast a long retention without a writer (open)

A cost of [the fix for clock jumps](both-clocks-jump.md), which the project's own notes listed.

**Symptom.** With a retention of a day and one `roost gc` a day, each on a new machine, a replaced version still exists after a week.

**Cause.** Only time that a monotonic clock measured counts, and each job measures 15 minutes.

**Why it stays.** A job on a new machine receives the same bytes after a jump of both wall clocks as after a real day. Deleting in one case deletes in both,
and breaks the retention. Waiting out the rest would keep each job running for the whole retention time. Nothing is lost, and a writer or a job that stays on one machine avoids it.

**Test.** `GarbageCollectorTest.expectedFailureDailyJobsOnNewMachinesEndALongRetention`.
