# A Python load started late on a slow link

Found by an independent model tester, on b050df6. The project's notes had recorded its reliance on clocks.

**Symptom.** With 1.5 s of delay on each connection, a removal erased an addition that was called 0.3 s after it.

**Cause.** The writer counted `age_ms` back from the request's arrival, by the publishers' wall clocks. The client doubled its tolerance
until a read passed.

**Fix.** The response has a proven minimum age of its version. The client accepts the version only if that age covers the time since its
call, and otherwise asks for an earlier one. Adding the last round trip to `age_ms` was rejected: after a pause of 3 s it would exclude 3 s
of valid versions. See [load-start.md](../decisions/load-start.md).

**Tests.** `test_a_version_that_may_follow_the_call_is_rejected_however_slow_the_link`, `LoadStartTest.findsTheVersionOfAnEarlierTime`.

**Cost.** The client needs the new writers. It conflicts with another client's load that preceded its call by less than the response's
delay.
