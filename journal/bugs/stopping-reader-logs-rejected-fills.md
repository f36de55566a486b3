# A stopping reader logged `RejectedExecutionException`

**Found** in the logs of [`peak` on 48 machines](../decisions/peak-on-48-machines.md), and again in every restart of `peak-local`.

**Cause.** A reader stops the thread that builds its peers' fills before its connections, which then still submitted to it.

**Fix.** That executor discards tasks once it has stopped. The connections close a moment later, so nobody waits for those replies.

**Test.** `PeerFillsTest.connectionsMayStillSubmitRepliesAfterTheClose`. The logs of 24 restarts of nine readers no longer have the exception.
