# Connections far over the limit got no refusal

**Found by** the project's own earlier notes. Of 600 clients that connected at once over the limit, 344 were closed
without a response.

**Cause.** `Listener` accepted every connection, and closed those beyond the 256 that it had memory to refuse.

**Fix.** It stops accepting while 256 are being refused, so the others wait in the kernel's accept queue. A request that
is still incomplete after its second gets the refusal too.

**Test.** `ConnectionLimitsTest.refusesEveryConnectionOfABurstFarOverTheLimit`.

**A regression.** An independent model tester showed that 2,500 idle excess connections then delayed 6 of 6 liveness probes
beyond 5 s, because each held its slot for a second. `IdleExcessCloser` now closes one after 100 ms without input while
most slots are taken (`ConnectionLimitsTest.closesIdleExcessConnectionsThatHoldEverySlot`).

**Cost.** In that state, a client that sends nothing for 100 ms after it is accepted gets no refusal.
