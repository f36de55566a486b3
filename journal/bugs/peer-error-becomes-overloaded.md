# A forwarding reader reported a collected version as `overloaded`

Found by an independent model tester.

**Symptom.** Of 2,000 forwarded checks of a version whose object was gone, the first 1,000 got 410 and the others 429.

**Cause.** A reader does not trust a peer's permanent error, and retried it with a token of the hedge budget. Without a token it reported an overload.

**Fix.** After an error that every reader should give, the reader runs its own fallback at once, which needs no token and is admitted like any miss. After `corrupt_data` or another error of one peer it still tries a replica first, and falls back if it has no token.

**Rejected.** Passing the peer's error on. After a restore a peer may know another object under the same version number, and its `version_expired` would be wrong.

**Cost.** Each such check reads the store once more, until the reader has learned that the version is collected.

**Test.** `ForwardingTest.everyForwardedCheckOfACollectedVersionGetsItsError`.
