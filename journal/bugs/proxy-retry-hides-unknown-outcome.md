# A balancer's retry hid an unknown outcome

Found by an independent model tester, on b050df6.

**Symptom.** A balancer retried `outcome_unknown` on a second writer, which answered `store_unavailable`. The Python client reported a
published removal as failed.

**Cause.** The client took the last writer's refusal as proof about the whole attempt.

**Fix.** `store_unavailable`, `overloaded` and `corrupt_data` no longer settle a load that was sent. Another status for `outcome_unknown`
would not have covered a retry after a closed connection.

**Tests.** `test_a_refusal_that_may_hide_a_balancers_retry_is_an_unknown_outcome`.

**Cost.** Some loads that published nothing raise `OutcomeUnknownError`.
