# The repeat of a creation got 428

An independent model tester resent a `PUT` without parameters that had created its segment. It got 428, whose advice published the input again over a later load.
`Preconditions` refused it before the body was read, and the load id of such a request is a digest that includes the body.

If the segment's first version has the request's source and a generated load id, the check now waits for the digest, and a repeat gets its version. Other requests are still refused before their body.
The cost is that a bare `PUT` to a segment that was created this way uploads its body before it gets 428.

Test: `RequestIntegrityTest.copyOfACreationGetsItsVersionAndUndoesNoDeletion`. It replaces one that expected the 428, and still requires it for another body.
