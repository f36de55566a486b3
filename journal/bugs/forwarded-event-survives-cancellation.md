# A forwarded dated update committed after its cancellation

Found by an independent model tester, on 932d20be.

**Symptom.** A dated addition without a load id got `outcome_unknown` with a generated id. The caller cancelled that id, and the leader then committed its forwarded copy.

**Cause.** Each writer generates its own id for such a request, so the id in the error named only one copy. A balancer's retry had the same effect.

**Fix.** The unknown outcome of a dated request without a load id offers none, and says to repeat the request. A caller that may cancel passes its own.

**Rejected.** Deriving an id from the request: see [dated-freeze-resend-unites](dated-freeze-resend-unites.md). Passing the follower's id to the leader would not cover a balancer's copy.

**Test.** `WriterServerTest.theUnknownOutcomeOfADatedLoadOffersOnlyTheCallersLoadId`.
