# A store that took seconds for each response failed a writer's loads

An independent model tester found it while testing [the check of each connection](bound-load-mixed-connections.md), which caused it. The check's two reads shared the 5 s of the request that opened the connection.
With 1.8 s for each response the writer was unready, and with 2.6 s its additions got 503. Release 0.6.0 acknowledged them in 27 s.

A request has two timeouts. Roost's own, for a lack of progress, now pauses during each read of the check, which has its own. The SDK's, for the whole call, cannot pause, so it is longer by the time of two reads.
A lost response still ends after 5 s, by the first. So that a slow body cannot use the longer time, the body of a key has 5 s from its headers. A listing that keeps arriving slowly now has 15 s.

The timeout of a check used to end the waiting request too. Without that, eight such timeouts would have looked like a server without keep-alive, whose requests skip the check. Only a close by the server counts now.

I rejected checking a connection before the SDK's call: the pool cannot reserve that connection for the call.

With 2.6 s for each response, the tester's two additions took 36 and 30 s, and the writer stayed ready.

Test: `SlowConnectionCheckTest`.
