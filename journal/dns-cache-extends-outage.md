# The JVM's DNS cache extended a store outage

Found by an independent model tester.

**Symptom.** With a host name as the endpoint, readers refused queries for up to 25 s after the store had restarted at a new address,
and for up to 12 s after an outage that included DNS. No answer was wrong.

**Cause.** The JDK caches an address for 30 s and a failure for 10 s. Only the chart shortened both.

**Fix.** `Main` defaults both to 1 s, and keeps the last addresses for an hour while look-ups fail. The chart's options are deleted.
Readers now resume within 1.3 s in both cases.

**Failed attempt.** With the addresses kept for 30 s, a reader resumed 4.1 s after a partition of 44 s, probably because all its connections waited for one unanswered look-up.

**Test.** `DnsTtlTest`.

**Cost.** Up to one look-up per host and second while connections are being opened.
