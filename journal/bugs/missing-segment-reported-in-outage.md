# `segment_not_found` was answered in a store outage

Found by `bin/roost fault-test --tls --duration 15m --rate 15000 --seed 920417` at 54a5fae, under the [stricter rule on late answers](export-in-outage.md).

**Symptom.** One of 13.5 million answers, a `segment_not_found`, arrived 3.05 s into an outage. Its query was sent 0.6 s before the outage.

**Cause.** A missing operand's error waits for the other operands' reads, and only successful results were tested for an outage afterwards. The query had a pinned operand, which can need such a read.
That explanation comes from reading the code, and the test confirms the path.

**Fix.** `VersionResolver` turns that error into `store_unavailable` if the store is unreachable by then.

**Test.** `VersionResolverTest.reportsNoMissingSegmentAfterAWaitThatEndsInAnOutage`.

**Cost.** None.
