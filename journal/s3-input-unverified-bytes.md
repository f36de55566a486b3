# A corrupt response for an `s3://` input was published as other ids

Found by an independent model tester.

**Symptom.** One inverted bit in a GET body changed an id.

**Cause.** The ETag was compared only with a second listing, never with the bytes.

**Fix.** `ObjectPart` sends a HEAD, and compares the stream with the object's CRC-32, CRC-32C, SHA-256, SHA-1 or MD5 ETag.
The listing's ETag does not suffice, because with SSE-KMS it looks like an MD5 but is none.

Most multipart objects have no such checksum, CRC-64/NVME needs the SDK's native library, and Parquet over 8 MiB is read only
in ranges. There a range is accepted from two equal responses. That detects damage in transit, but not a store that returns
the same wrong bytes twice.

**Test.** `CorruptInputTest`, `InputIntegrityTest.anObjectWithoutAChecksumNeedsTwoEqualResponses` and `ObjectChecksumTest`.
Plain, CRC-32, SHA-256, SSE-S3, SSE-KMS and multipart objects loaded from MinIO. Amazon S3 was not tested.

**Cost.** One HEAD per part, and twice the transfer where no checksum applies.
