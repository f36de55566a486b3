# One late event on a throttled segment stalled those of every other segment

An independent model tester found it before a release, while testing [the bound on searches](late-event-exhausts-heap.md). A read of large update ids held the process's shared permits through 30 s of retries, so another segment's unsubscribe took 58 s.

Each attempt now takes its own permits, and the small reads of one search take at most half. A slow response of a large object still delays other searches until its timeout.

Test: `LateEventTest.aThrottledSearchHoldsNoPermitBetweenItsAttempts`.
