# Redis replies answered the wrong commands

Found by an independent model tester, in the review of an unreleased fix.

**Symptom.** Under overload, a long pipeline got up to 302 wrong answers.

**Cause.** Pending replies followed a fatal refusal, each one position late.

**Fix.** A connection counts as closing from that refusal on. [resp-pipeline-deadlock.md](resp-pipeline-deadlock.md) has the design and its cost.

**Test.** `ConnectionLimitsTest.sendsNoReplyAfterAFatalErrorThatWaitsInTheReplyBacklog`.
