# A Python count waited for its whole timeout on a dead machine

Found by an independent model tester, in the review of the [failover of Python's scans](python-scan-waits-on-paused-reader.md).

**Cause.** A probe of a machine that has left the network fails with "No route to host", and every failure to connect counted as a draining reader.

**Fix.** A missing route counts as no answer.

**Test.** `test_a_request_is_abandoned_only_for_another_server_that_is_ready`.

**Cost.** None.
