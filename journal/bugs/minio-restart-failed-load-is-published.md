# MinIO's 499 counted as a refusal

An independent model tester restarted MinIO gracefully during publishes. A load failed with `internal`, which promises that nothing
was published, but it was the segment's current version. MinIO answers its requests in flight with `499 ClientDisconnected`, also
those that it applies.

Every unlisted status below 500 meant a definite refusal. Now the refusals are listed, and an unlisted status leaves the outcome
unknown, so the load reads its pointer and finds its version. The list is in
[empty-200-acknowledges-missing-object.md](empty-200-acknowledges-missing-object.md).

`S3RepliesTest.errorCodeIsDefiniteOnlyWithARefusalStatus` shows it. A permanent error with an unlisted status now takes 30 s to fail.
