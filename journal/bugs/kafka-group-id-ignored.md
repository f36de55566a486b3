# The Kafka recipe ignored its caller's `group.id`

**Found by** an independent model tester, while the bugs of 0.6.0 were being fixed. Two stores' consumers joined one group, and each applied half of the unsubscribes without an error.

**Cause.** The recipe's settings were merged over the caller's.

**Fix.** `roost` is only the default group. The recipe forces just the two settings that its correctness needs, and the page says that each store needs its own group.

**Tests.** `test_the_kafka_consumer_joins_its_callers_group_and_skips_no_offset`, and `tools/pipelines/run`. **Cost.** A consumer that passed a group now starts at that group's offsets.
