# A Redis client that read steadily was refused

Found by an independent model tester, in the review of an unreleased fix.

**Symptom.** At 1,000 replies a second, 1.92 of 3 million checks were refused.

**Cause.** Its TCP window reopened less often than the 10 s timeout.

**Fix.** Replies are buffered, and the timeout is 60 s. [resp-pipeline-deadlock.md](resp-pipeline-deadlock.md) has the design and its cost.

**Test.** Only the tester's script.
