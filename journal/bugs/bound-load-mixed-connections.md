# A writer whose connections reach two stores commits pointers to missing objects (open)

An independent model tester found it while testing [the confirmation of the store](bound-load-commits-in-another-store.md); 0.6.0 has it too. After a change of DNS or of a TCP balancer, open connections reach the old store and new ones another with the same bucket name, segments and credentials.
An upload can then go to one and its pointer to the other. 4 and 2 of 8 segments answered `version_expired` afterwards, and once an acknowledged addition was only in the other store.

The confirmation is a separate request on any pooled connection, so it says nothing about the connection that carried the upload.

| Option | Outcome |
| --- | --- |
| Look the object up before the swap | That request can reach the other store too, and a record or announcement can still go astray. |
| Close all connections when another fingerprint is seen | Leaves the time until then. |
| Check each new address | Misses a TCP balancer, and Amazon S3 changes addresses all the time. |
| **Read the fingerprint on each new connection before its first use, and fail the loads in progress when it changes** | Exact, unless an HTTP proxy mixes requests. Not built yet: the AWS SDK's client has no hook for a new connection, so it needs its own connection manager, and the same in `RangeClient`. |

Test: `IdentityCheckingStoreTest.expectedFailureAnUploadThatReachesAnotherStoreIsNotCommitted`.
