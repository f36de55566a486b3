# A response that a partition lost counted as received

Found by an independent model tester, on 11b557a.

**Symptom.** A partition lost the response to a removal. The caller timed out and closed, the writer deleted the [marker](../decisions/load-start.md#repeats), and the
resend erased a later addition.

**Cause.** Any close after the kernel had taken the response counted as its delivery.

**Fix.** At the close, `TCP_INFO` must show that the caller acknowledged the response's last byte (`DeliveryCheck`).

A reset carries no acknowledgement, and may replace a delayed one. Some proxies end every connection with one, so a reset within 500 ms of the response still
counts as a delivery. Real callers left no marker after a close, a reset or a partial read, at once or after 0.9 s, with and without TLS.

**A closed socket sends that reset too,** as the review showed after a partition of 17.5 s. Counting only acknowledged bytes was tried, and left markers for 13 of 24 ordinary
TLS requests that closed before the end of the stream. [Keepalive probes](late-original-adds-id-back.md) now end such a connection first, and a reset counts only if no probe was unanswered.
A caller that vanishes in the last second before the response, or closes during a partition of under 4 s, can still pass for one that received it.

**Test.** `DeliveryCheckTest` covers the check. The whole case needs a network namespace, and is not part of the build.

**Cost.** Two system calls for each request without a load id. The check needs epoll and Linux 4.19.
