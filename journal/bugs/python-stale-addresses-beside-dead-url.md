# Stale addresses used up Python's retry timeout

**Found by** an independent model tester, on 11b557a.

**Symptom.** A name had one healthy reader and many stale addresses, and a short store outage moved the client off that reader. The check
failed after 29 s if a second URL was down, and after 32 s if 14 addresses dropped connection attempts.

**Cause.** A failed connection [skipped the backoff](host-name-pins-first-reader.md) only if it was refused, and only for a URL with
several addresses. The search never returned to the server that had responded.

**Fix.** A round covers all URLs and addresses, and a connection timeout counts as a refusal. While connections fail, the client
tries the last server that responded every 2 s, or after its hint. It forgets that server after a failure without a hint.
The two checks were then answered after 4.6 and 2.1 s.

**Test.** `test_stale_addresses_do_not_use_up_the_retry_timeout`.

**Cost.** One more attempt every 2 s during such a search. Each silent address before the first reachable server still costs 2 s.
