# A partition hides the close of a request that is not fully read (open)

Found by an independent model tester, on 11b557a too.

**Symptom.** An addition without a load id waited unread at a paused writer, or had over 1 MiB. After a partition of 17.5 s it added an id back that had been removed since its resend.

**Cause.** The [keepalive probes](late-original-adds-id-back.md) start with the request's last byte.

**Not attempted.** Probes from the headers on would cover a large body, but end a long upload at any 4 s loss of its link. A paused writer needs them on the listening socket.
No test in the build shows it, because it needs a network namespace.
