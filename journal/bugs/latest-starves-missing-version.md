# `@latest` checks starved the queries for a missing version

Found by an independent model tester.

**Symptom.** Beside 100 checks a second of `opted-out@latest`, a query for `opted-out@999` waited up to 28 s for its 404.

**Cause.** One pointer read serves all waiters of a segment, but only the request that started it decided whether it was verified against the history. Absence needs a verified read, and the next read had usually been started by another `@latest` check.

**Fix.** A request that an unverified read could not answer is counted for its segment until it ends. While that count is positive, every read of the segment is verified. So the request needs at most three reads.

**Rejected.** A second shared read for verified requests would double the rate of pointer reads for one name. Verifying every read would add a round trip to each `@latest` check.

**Cost.** `@latest` checks that share such a read wait for its verification.

**Not changed.** Identical counts also share the first caller's queue limit. A short deadline can get them all refused, but with a hint and at once.

**Test.** `VersionResolverTest.latestQueriesDoNotStarveAQueryForAMissingVersion`.
