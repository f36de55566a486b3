# The JVM's DNS cache extended a store outage

Found by an independent model tester.

**Symptom.** With a host name as the endpoint, readers refused queries for up to 25 s after the store had restarted at a new address,
and for up to 12 s after an outage that included DNS. No answer was wrong.

**Cause.** The JDK caches an address for 30 s and a failure for 10 s. Only the chart shortened both.

**Fix.** `Main` defaults both to 1 s, and the chart's options are deleted. If a look-up of the store fails or takes over 100 ms,
`FallbackNameService` returns the last addresses while it continues. Readers resumed within 0.4 s in four runs of the three cases.

**Failed attempts** with the JDK's own `stale.ttl`:

- At 30 s, a reader resumed 4.1 s after a partition of 44 s, probably because all its connections waited for one unanswered look-up.
- At an hour, a reviewer's `roost publish` failed when the first name server was down (`slow-dns-fails-commands`). The JDK refreshes on the caller's thread,
  and counts the TTL from before the look-up, so every retry waited for another one of 5 s.

**Tests.** `DnsTtlTest` and `FallbackNameServiceTest`.

**Cost.** Up to one look-up per host and second while connections are being opened, and a short-lived thread for each new connection.
