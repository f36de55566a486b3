# Keep-alive pinned Python to a failing address of a host name

**Found by** an independent model tester, on 11b557a.

**Symptom.** A reader of another store took the first of a name's two addresses. Every call failed, although the second was healthy.

**Cause.** The [address selection](host-name-pins-first-reader.md) applies to new connections. All addresses share one origin in
httpx's pool, so each retry reused the connection that had just failed. The test's server closed every connection.

**Fix.** Both clients give each attempt an httpx client of its own, and reuse it only for the same address index. They close it after
HTTP 401 or 5xx, because a balancer or a resolver that varies its order selects a server only for a new connection.

**Tests.** `test_addresses.py`, whose server now keeps connections alive.

**Cost.** A new connection after each such response.
