# Connections far over the limit got no refusal

**Found by** the project's own earlier notes. Of 600 clients that connected at once over the limit, 344 were closed
without a response.

**Cause.** `Listener` accepted every connection, and closed those beyond the 256 that it had memory to refuse.

**Fix.** It stops accepting while 256 are being refused, so the others wait in the kernel's accept queue. A request that
is still incomplete after its second gets the refusal too.

**Test.** `ConnectionLimitsTest.refusesEveryConnectionOfABurstFarOverTheLimit`.

**Cost.** Excess connections that send nothing leave the queue at 256 a second, or 256 per handshake timeout with TLS,
and delay those behind them.
