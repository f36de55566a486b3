# A dated freeze with a start version still published the union of two results

An independent model tester found it before a release, while testing [the first fix](dated-freeze-resend-unites.md). With a start version, the writer derived the load id from the request, which differs in each run.

Such a freeze now gets the id of its query and time too. One with a `base` does not: the caller has then asked for a change of that very version.

Test: `SegmentEndpointsTest.aResentDatedFreezeIsOneLoadUntilADeletion`.
