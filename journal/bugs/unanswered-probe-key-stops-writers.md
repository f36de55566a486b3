# One key without a response stopped a whole writer

An independent model tester found it before a release, while testing [the check of each connection](bound-load-mixed-connections.md). If `guard/conditions` got no response, its timeout ended the connection under check together with the request, so the fallback to the origin never had a connection to use.

After such a failure, new connections are checked by the origin alone for a minute. The confirmation around a commit does the same until the next refresh of the store id succeeds.
Meanwhile a disk snapshot of the store, which has the same origin, is not told apart.

Test: `StorePinTest`.
