# A partitioned policy change overwrote a later one

Found by an independent model tester, on 11b557a too.

**Symptom.** A caller timed out at a partitioned writer and changed the policy on another. The first writer then restored the older value.

**Cause.** The partition hid the close that [drops a policy change](abandoned-policy-change.md).

**Fix.** The writer sends [keepalive probes](late-original-adds-id-back.md) during a policy change too. A partition of under 4 s can still hide the close.
Requests with a load id were [fixed later](partitioned-rollback-commits.md).

**Test.** `RequestIntegrityTest.probesTheCallerOfARequestWithoutALoadId`.

**Cost.** As [for loads](keepalive-abort-outlasts-marker.md).
