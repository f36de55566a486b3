# A pipeline hung in a store outage

Found by an independent model tester, on ca33540.

**Symptom.** In an outage, a redis-py pipeline of 100,000 checks blocked for 65 s and was closed.

**Cause.** A refusal is 27 times as long as an answer, so the replies went to the [backlog](resp-pipeline-deadlock.md), which sent nothing during an outage.

**Fix.** Blocks that were written during the outage hold only refusals, and are sent. Answers from before it still wait, and so does all that follows them.

**Test.** `ConnectionLimitsTest.sendsNoReplyAfterAFatalErrorThatWaitsInTheReplyBacklog`, with an outage.

**Cost.** 24 bytes for each block.
