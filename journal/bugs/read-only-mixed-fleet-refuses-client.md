# Read-only readers of b050df6 refuse the client of a new reader

An independent model tester upgraded a fleet that may not write `members/` and has no writer, so that `members/store-id` does not
exist. A new reader [binds its clients to the fingerprint](copy-has-same-store-id.md). A reader of b050df6 has no id there, and
refuses every bound client with `store_unavailable`.

**Cause.** The fingerprint travelled in the fields of the store id, which b050df6 checks but cannot compute.

**Fix.** It has fields of its own, which that release ignores: the header `Roost-Store-Fingerprint`, and a second list in the reply
to HELLO. A client that is bound to a fingerprint accepts an old reader, unless that reports an id with another URL hash. It was a
wrong guess that the old reader's refusal left only the choice of unbound clients.

**Tests.** `StoreBindingTest`, `HttpResponsesTest`, and `test_a_fingerprint_binds_without_the_header_that_older_readers_refuse` in the
Python client.

**Cost.** In such a fleet, clients of earlier releases are unbound, as they were with b050df6. A Java client of ca33540 that is
already bound to the fingerprint refuses the new readers until it is restarted.
