# A large late update took ten minutes, and held up other late events

An independent model tester found it by running the manual's repair of a truncated export: a million ids with a watermark 7,200 versions old timed out after 615 s, and so did one late unsubscribe beside it.
The manual counts only the reads, but the time was CPU time. Each version that was read caused a pass over all pending events, 0.09 s for a million.

`PendingEvents` now marks the superseded events from the smaller side, and drops them once for each window of versions.

**Tests.** `PendingEventsTest`: 200,000 small versions against a million events, and a comparison with the plain rule.
