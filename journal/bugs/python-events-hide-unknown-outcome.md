# `publish_events` reported an unknown outcome as an ordinary failure

**Found by** an independent model tester, on 0.6.0. It raised `unreachable` for a paused writer, which then committed the events.

**Cause.** It was a plain request. Only loads and policy changes looked at whether an attempt was still open.

**Fix.** `EventBatch` raises `OutcomeUnknownError` then, also if a later attempt was refused. Events have no load id, so the error's is empty; `None` would have changed the type for every caller.

**Test.** `test_events_with_an_unanswered_attempt_have_an_unknown_outcome`. **Cost.** None.
