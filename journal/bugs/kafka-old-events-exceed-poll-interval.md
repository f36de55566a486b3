# 500 expired events stopped the Kafka recipe at every start

An independent model tester found it before a release, with a real broker. [The recipe divides a refused batch](kafka-poison-event.md) until each refused event is alone. We had calculated two requests for each expired event, but not their 0.4 s.
The batch outlasted `max.poll.interval.ms`, so its offset was never committed.

The batch is sorted by time. The recipe now sends the later half first, and sets the earlier half aside unsent if that had an expired event: at most 21 requests for 1,024 events. Its default poll interval is an hour, for single slow requests.
It also sets aside an event that needs a lost record, whose error has another code; the tester saw that in the code.

**Test.** `test_expired_kafka_events_take_few_requests`.
