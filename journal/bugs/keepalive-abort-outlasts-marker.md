# After a short partition, a caller's resend outlasted its marker

Found by an independent model tester, in the review of the unreleased [keepalive probes](late-original-adds-id-back.md).

**Symptom.** A writer lost its network for 6 s during a removal without a load id. nginx resent it after 90 s, and it erased a later addition.

**Cause.** The partition dropped the reset of the connection that the probes had ended, so nginx kept waiting. The marker went after a minute, as if the caller had closed.

**Fix.** If a socket error other than a reset ends the connection, the marker stays for 15 minutes, as after a crash.

**Test.** `DeliveryCheckTest.markerOutlastsTheTimeoutOfACallerThatMayStillWait` covers the decision.

**The response's write could consume the error,** as a review suspected. The kernel reports it once, and only a failed read counted. A failed write now does too.
`KeepAliveTest.failedWriteOfTheResponseShowsAnUnreachableCaller` showed it on a real socket. It needs a stall of the event loop just before the write, and was not run on separate processes.

**Cost.** The caller still waits for its own timeout, where 11b557a answered after the partition.
