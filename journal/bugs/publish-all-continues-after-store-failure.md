# `publish-all` continued after a store failure with an unknown outcome

Found by an independent model tester.

**Symptom.** While the store failed writes of the catalog, `publish-all` kept committing segments that it could not
announce. Each group of loads took 30 s and ended with an unknown outcome.

**Cause.** The command stopped only on a `StoreException`. An `OutcomeUnknownException` has that only as its cause.

**Fix.** An unknown outcome also stops further loads.

**Test.** `PublishAllCommandTest.stopsAfterAnUnknownOutcome`.

**Cost.** The remaining segments wait for the second run, which an unknown outcome needs anyway.
