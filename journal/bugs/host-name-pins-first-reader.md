# Clients never left the first reader of a host name

**Found by** an independent model tester. A name had two readers' addresses in a fixed order, and the first had lost the
store. `roost count`, a Java client without owner routing and the Python client failed, although the second was ready.
Python also failed if the first was paused.

**Cause.** Such a reader still accepts connections. Java remembered only one address that had not answered HELLO, and Python
rotated only over its URLs.

**Fix.** `AddressOrder` sorts a name's addresses by their last failure. Python moves to the next address after each round over
its URLs. It replaces the address in the arguments of httpcore's `connect_tcp` trace event. Putting it in the URL was
rejected, because that changes which proxy applies and needs overrides for the Host header and the certificate check.

**Tests.** `AddressOrderTest` and `test_addresses.py`.

**A regression.** A model tester's review showed that each refusing address then cost Python a backoff, so a name with 40 stale addresses failed.
It now backs off once for each round of them (`test_addresses.py`).

**Cost.** After a failure, each new Python connection resolves its name once more. httpcore does not document that a trace
callback may change the arguments; if it stops using them, `test_addresses.py` fails.
