# A transaction's marker stopped the Kafka recipe at every start

An independent model tester found it before a release, with a real broker. The recipe committed the last message's offset plus one, which for a transactional producer is the offset of the commit marker.
Once an idle partition's retention had deleted that marker, [the check for deleted events](kafka-restart-skips-expired-events.md) failed every start, although all events were applied. The lag never reached 0 either, in 0.6.0 too.

The recipe now commits the consumer's positions whenever they change, also after an empty batch. They pass markers and aborted messages.

**Test.** `test_kafka_events_give_the_set_that_their_times_imply_through_kills` in `tools/pipelines` commits one transaction and aborts another.
