# One event with a wrong time stopped the Kafka recipe at every restart

**Found by** an independent model tester, on 0.6.0. An event dated a year ahead refused its whole batch, so nine valid unsubscribes never applied. The error named no event.

**Cause.** A request applies all events or none, and the recipe treated a permanent refusal as a transient failure.

**Fix.** The writer names the event: `events[5] of id 7: ...`. The recipe halves a batch that has such an error or `version_expired`, and writes the refused and the malformed messages to `consent.rejected`
before it commits. It sorts by time first, so that wrong times share their halves.

Halving on every `guard_refused` was my first plan. It would have evaded `--max-removed-share`, and set aside the whole topic for a list without event time.
So a refusal by the policy sets aside the batch's removals together, and a refusal of additions ends the consumer. Clamping a future time was rejected, because a replay would give another set.

**Tests.** `test_an_invalid_kafka_event_holds_up_no_other`, `SegmentEndpointsTest.anInvalidEventRefusesItsWholeRequest`, and `tools/pipelines/run` with a broker.

**Cost.** By calculation, up to 28 more requests for one invalid event in 10,000, and two for each event of a batch that has expired whole.
