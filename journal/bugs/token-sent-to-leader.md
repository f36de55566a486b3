# A writer sent its callers' tokens to any address that the store named

An independent model reader inferred it from `UpdateRouter`. A forwarder copied the `Authorization` header to the address and certificate in `catalog/leaders/`, which every publisher may write.
The nonce of [the replica's fix](replica-forwards-to-original.md) did not help: the receiver checks it, after it has the token. So a staging writer on a replica also gave its tokens to production.

| Option | Outcome |
| --- | --- |
| Sign the hint with a token | Writers have no token of their own, and a signature in the store lets every reader of the bucket test guesses. |
| Verify the leader's certificate against a CA | Writers have no CA file, and plain HTTP stays open. |
| Send an HMAC of the leader's process id | The id is public, so a false hint could name it beside another address, and relay the HMAC. |
| **Send an HMAC of that id and the dialled address, under the caller's token** | Chosen. The leader computes the same for each of its tokens and the address at which it was reached. |

The leader puts the token back into the request, so rights, reloads and load ids work as before. If it has no such token it answers 401, and the forwarder publishes the update itself.
The receiver of a false hint can still test guesses of a weak token offline, and sees the update's ids, which it could read in the store anyway.

**Cost.** One HMAC for each forwarded request, and one for each token after a reload. Not timed.

**Test.** `PeerWriterTest.theReceiverOfAForwardedRequestGetsNoUsableToken`, which gets `Bearer secret` without the fix.
