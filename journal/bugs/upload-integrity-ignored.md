# The writer ignored digests and surplus bytes

Found by an independent model tester, on b050df6.

**Symptom.** A body that contradicted its `Content-MD5` or `Content-Digest` was published. A `Content-Length` that counted characters cut
the id 3003 to 30.

**Cause.** The writer read neither header, and discarded input after the body.

**Fix.** `BodyDigests` verifies the digest headers, and refuses one without a known algorithm. Bytes after the body fail the load, unless
they are white space or another request. Surplus bytes that arrive much later than the body cannot be detected.

**Tests.** `RequestIntegrityTest.verifiesTheDigestOfABody` and `refusesBytesBeyondContentLength`.

**Cost.** One hash of the body for each digest.
