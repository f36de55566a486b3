# Valid RFC 3339 times were refused

A lead of an independent model tester, reproduced on a writer.

**Symptom.** An event at `2016-12-31T23:59:60Z`, or with 12 fractional digits, got 400 and failed its whole request.

**Cause.** `OffsetDateTime` parses neither.

**Fix.** Digits after the ninth are dropped. A second 60 at the end of a UTC day counts as that day's last instant. Mapping it to `:59` with its fraction would order it before earlier events.

**Test.** `EventTimesTest`.
