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

## The writer

It closed every connection over its limit at once. The mechanism is now `ConnectionLimiter`, which both services use. The writer differs in two ways:

- It also refuses each connection that waited in the accept queue during a pause, even if there is room by then. Later requests on open
  connections may have overtaken that one, which `ArrivalSorter` cannot see (`ConnectionLimiterTest`).
- It discards a refused upload for as long as no other connection needs the slot, because a caller may read only after its last byte.

**Test.** `WriterConnectionLimitTest`.

**Cost.** A writer reserves 256 more file descriptors, so `ulimit -n 1024` allows it 128 connections instead of 384.
