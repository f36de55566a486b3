# `version_not_found` was answered in a store outage

An independent model tester got it 3.5 s into an outage, for `a@>=2 OR b@>=2` while the reads of `b` were lost.

[The earlier fix](missing-segment-reported-in-outage.md) tested for an outage only after `segment_not_found`. `VersionResolver` now does so after every error that is not retryable.

`VersionResolverTest.reportsNoMissingVersionAfterAWaitThatEndsInAnOutage` shows it. There is no cost.
