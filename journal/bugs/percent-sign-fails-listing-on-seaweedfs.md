# A percent sign in a key failed listings on SeaweedFS and Ceph

Found by an independent model tester, in 0.6.0.

**Symptom.** Publishing `s3://exports/top-10%.csv` ended with `URLDecoder: Illegal hex characters`.

**Cause.** Roost asks for URL-encoded keys. The SDK then also decodes the echoed `Prefix` and `StartAfter`, which these stores do not encode.

**Fix.** `ListingEchoInterceptor` removes both fields first; Roost never reads them. Listing without the encoding was rejected, because XML cannot carry every key. Ceph was not tested.

**Test.** `ListingTest.ignoresAnUnencodedPrefixInTheReply`.
