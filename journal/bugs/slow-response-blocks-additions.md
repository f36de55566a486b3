# One slow response blocked a segment's additions

An independent model tester slowed one response of the store to 1 KiB/s while a writer read a base version. No addition was
acknowledged in 75 s. [The fix for slow links](verify-fails-on-slow-link.md) had made any byte count as progress.

A response now ends after the request timeout plus 1 s per MB. `S3ObjectStore.getRange` keeps its bytes, closes the connection and
requests the remainder. That leaves a degraded connection, and still finishes on a slow link. A doubling timeout was rejected
because it discards bytes and uses up the retry timeout.

`StalledTransferTest.slowResponseIsContinuedOnAnotherConnection` covers both clients. The cost is more requests and handshakes on a
slow link, which was not measured.
