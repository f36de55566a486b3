# A policy change in the request's body was ignored

Found by an independent model tester. 9157ec8 has it too.

**Symptom.** `curl -X PATCH -d max_removed_share=0.05` got 200 and the unchanged policy. A later load removed 999 of 1,000 ids.

**Cause.** The endpoint reads only query parameters, and a PATCH without them returns the policy.

**Fix.** Such a PATCH gets `invalid_argument` if it has a body. One with a query parameter still ignores its body, so that callers who send `{}` keep working.

**Test.** A case of `SegmentEndpointsTest.refusesAnInvalidRequest`.

**Cost.** None.
