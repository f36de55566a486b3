# Damage in transit was taken for a corrupt object

The project's own notes had it as a lead, after the fault test showed [the same mistake in loads](replayed-unsubscribes-lost-after-restore.md).
With 30 damaged responses from an intact store, `verify` reported a corrupt segment, and `repair --object` replaced its latest version with an older one.

## Cause and fix

Any four reads that failed verification counted as `corrupt_data`, although each could have other bytes. Publishers likewise ignored
an intact history record or start record.

`CorruptionCheck` now decides for every read of a publisher, collector or command, and counts only consecutive failures with the same message, which includes the checksum.
Failures that keep differing end as `store_unavailable` after 30 s. `repair`, `verify`, a collection's check of the current object and a
replacement's check of its base need 32 identical failures over 2 s. Other reads need four, so that a damaged catalog head is still rebuilt at once.

Reusing the loads' earlier rule, eight failed verifications of the whole object, was rejected: an object of 128 ranges fails almost every
verification if half of the responses are damaged. The check applies to each range.

A path that changed the same bytes of every response for longer still passed that check, and `repair --object` replaced an intact object. Every upload
has a Content-MD5, and S3 and MinIO report a damaged disk instead of serving it. So bytes that differ from the store's ETag were damaged in transit, and damaged bytes that match
it were stored that way. After the 32 reads, `ChecksumVerifyingStore` reads the whole object, compares it, and verifies the range from that same response.

It cannot tell transit from a store that serves damaged disk blocks, and reports both as `store_unavailable`. Deleting the key then allows the repair.
A store whose ETag for the empty `guard/conditions` is wrong counts as having no checksums. That test was meant for `minio --no-compat`, and failed there:
Roost's own uploads get true ETags, and only a key that another tool overwrote gets a random one. Such a key, if corrupt, must be deleted too.

Without a checksum, as with SSE-KMS, the two remain indistinguishable. A repair then still deletes nothing, and the replaced version can be rolled back to during its retention time.

## Test

`TransitDamageTest`. Its `expectedFailureVerificationWithoutChecksumsReportsNoDamageAfterALongBurst` shows the open remainder.

## Cost

Each check of a key that is really corrupt takes 2 s, 32 reads instead of 4, and a read of the whole object. A repair checks it up to three times.

[A later change](../decisions/failed-read-is-no-rollback.md) ended the losses described here, but not the false report of `verify` on a store without checksums.
