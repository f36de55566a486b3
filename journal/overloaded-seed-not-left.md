# Without owner routing, an overloaded reader was never left (partly fixed)

Found by an independent model tester, on b050df6: `roost split --reader A,B` waited for A although B was idle.

**Cause.** `overloaded` is retried at once only on replicas, and a given address never counted as one.

**Fix.** Without owner routing, every given address does.

**Test.** `FailoverTest.retriesAnOverloadOnAnotherGivenReader`.

**Open.** The tester's script still fails, because the busy reader sometimes admits a small scan and then neither answers nor refuses it for over 30 s.
No fix has been attempted. `test_a_small_scan_is_answered_or_refused_beside_long_ones` in `tools/known-issues` shows it.

**Cost.** The second reader may forward the request to the overloaded one. The retry budget bounds that.
