# Python calls without retries alternated between two failing readers

Found by an independent model tester, in the review of the unreleased [return to a reachable server](python-stale-addresses-beside-dead-url.md).

**Symptom.** With `retry_timeout=0`, 50 of 50 calls failed beside a healthy third reader.

**Cause.** The client's shared position moved back to the reachable server, and the position of the search ended with the call.

**Fix.** The shared position follows the search, and moves back only once that server has responded.

**Test.** `test_calls_without_retries_reach_a_healthy_server_behind_two_failing_ones`.

**Cost.** None.
