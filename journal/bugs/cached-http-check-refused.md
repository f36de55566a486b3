# Cached HTTP checks were refused while cold checks waited

**Found by** an independent model tester. `GET /v1/contains` got 429 while RESP answered the same check from the cache.

**Cause.** `CheckEngine.check` reserved heap before it probed the cache. HTTP checks, explanations and several RESP
commands use it.

**Fix.** It probes first, as the native protocol does. A batch of over 4,096 probes still needs admission on every
protocol, because it runs on another thread.

**Test.** `CheckEngineTest.checkThatTheCacheDecidesNeedsNoAdmission`.

**Cost.** A missing operand is probed twice.
