# An oversized command's error answered an earlier command

**Found by** an independent model tester. A valid `SISMEMBER` that waited for the store got the error of a later
`SMISMEMBER` of 20,000 ids.

**Cause.** A parse error was written ahead of the queued replies.

**Fix.** `RespSession` stops at the invalid command until the earlier replies are written. It then reports the error and
closes, as before.

**Test.** `SlowClientTest.errorOfAnOversizedCommandFollowsTheEarlierReplies`.

**Cost.** None.
