# Intact multipart inputs were refused

Found by an independent model tester, in the review of [composite checksums](s3-input-unverified-bytes.md).

**Symptom.** On MinIO, a copy of a multipart upload differed from its checksum. An upload with an empty last part, or a gap in its
part numbers, failed as an outage.

**Cause.** MinIO's copy has one part but keeps the composite checksum, which was compared with the whole content. Its 416 for the HEAD
of a part has no error code, so it counted as transient. The unit test had assumed the kind of that failure.

**Fix.** A composite value is ignored for an object of one part, which then uses its ETag. A refused HEAD is recognized by its status,
and the object is read twice.

**Tests.** `ObjectChecksumTest.verifiesEachKindOfChecksum` and `ignoresACompositeChecksumWithoutPartLengths`.

**Cost.** Uploads whose parts' lengths are unknown are not compared with their checksum. The [random ETags](random-etag-input-refused.md) of `minio --no-compat` cannot
be told from the MD5 of a damaged object, so such an input must be uploaded with a checksum, or downloaded.
