# A restarted Kafka consumer skipped the events that the topic had deleted

**Found by** an independent model tester, while the bugs of 0.6.0 were being fixed. After a stop beyond the topic's retention, it applied 200 of 300 unsubscribes and committed past the gap.

**Cause.** `auto.offset.reset=earliest` serves a new group, but also an offset that is out of range.

**Fix.** The reset is `error`. On assignment, the consumer commits the first offset of each partition that has none. Assigning that offset instead would depend on the rebalance protocol.

**Remainder.** A group whose offsets Kafka has expired looks new. The page names the broker setting.

**Tests.** `tools/pipelines/run` deletes an unread event; `test_recipes.py` checks the setting. **Cost.** One request for each assignment.
