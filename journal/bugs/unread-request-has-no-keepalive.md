# A partition hid the close of a request that was not fully read

Found by an independent model tester, on 11b557a too.

**Symptom.** An addition without a load id waited unread at a paused writer, or had over 1 MiB. After a partition of 17.5 s it added an id back that had been removed since its resend.

**Cause.** The [keepalive probes](late-original-adds-id-back.md) started with the request's last byte.

**Fix.** The listening socket has the options, so a connection is probed from its handshake. The headers decide whether that continues.
Probes stop while the writer waits for more of the body, because they would end a long upload at any 4 s loss of its link.

**Tests.** `KeepAliveTest` and `ArrivalOrderTest.partitionEndsAConnectionThatTheStalledWriterHasNotAccepted`. The caller sets `IP_MINTTL`, so that its kernel drops
all packets, which needs no network namespace. On real processes the paused case failed on 9157ec8 and passes now. The large one passed twice, but also in one run of 9157ec8.
Uploads of 24 MB outlasted a partition of 8 s.

**Cost.** Two system calls for each read of a body. Any caller loses its connection in a partition of 4 s before the writer has read its headers.

**Open at that time.** A writer that is paused while it waits for the rest of a body sends no probes.

**Later.** 2b6f5856 [requires a load id or a start version](../decisions/write-preconditions.md), and no longer infers anything from a close. `tools/known-issues/test_balancer.py` has the tests.
