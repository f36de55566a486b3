# A balancer's retry applied a load twice

Found by an independent model tester, on b050df6.

**Symptom.** A writer died between its commit and its response, and nginx resent the request. The copy erased a later addition, or got 409
or 404 for its own version.

**Cause.** Each copy of a request without `load_id` got its own load id and start version.

**Fix.** A marker under the digest of the request holds its load id until the sender has received the response (`UnansweredRequests`).
[load-start.md](../decisions/load-start.md) has the alternatives and the remaining cases.

**Tests.** `RequestIntegrityTest.copyOfAnUnansweredRequestGetsItsResult`, `copyUndoesNoLaterLoad` and
`identicalRequestAfterAResponseIsANewLoad`.

**Cost.** A PUT before such a load, and a GET and a DELETE after it. A stale base is refused only after the upload. After a crash, an
identical request waits about 3 s, and can get `outcome_unknown` for a minute.
