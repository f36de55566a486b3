# A corrupt response for an `s3://` input was published as other ids

Found by an independent model tester.

**Symptom.** One inverted bit in a GET body changed an id.

**Cause.** The ETag was compared only with a second listing, never with the bytes.

**Fix.** `ObjectPart` sends a HEAD, and compares the stream with the object's CRC-32, CRC-32C, SHA-256, SHA-1 or MD5 ETag.
The listing's ETag does not suffice, because with SSE-KMS it looks like an MD5 but is none.

The first fix only read other objects twice, so a store or cache that repeated its wrong bytes still passed. Now:

| Object | Verification |
| --- | --- |
| Multipart, with a composite checksum or ETag | A HEAD with `partNumber` gives each part's length. |
| CRC-64/NVME, Amazon S3's default | `Crc64Nvme`, because the SDK needs its native library for it and Commons Codec has none. |
| Parquet over 8 MiB, which is read in ranges | A sequential read follows. It must match the store's checksum, and the CRC-32C of each 64 KiB block of the ranges. A temporary copy was rejected, because it limits a file to 8 GiB. |

**What no design can detect.** If the store supplies no usable checksum, the same wrong bytes in every response are a valid
object. That applies to SSE-KMS or SSE-C without an upload checksum. It also applies to a composite checksum if the store does not
report the parts' lengths: guessed lengths could confirm an object, but a mismatch would prove nothing. There a range is accepted
from two equal responses. `tools/known-issues/test_inputs.py` shows it.

Refusing such objects was measured on a MinIO bucket with SSE-KMS. It would refuse 6 of 8 ordinary uploads: the small and large ones of pyarrow, of `mc`, and of
boto3 with optional checksums off. Neither HEAD nor `GetObjectAttributes` gave a checksum or the MD5 for them, so a damaged one has the responses of an intact upload of the wrong bytes.

**Test.** `CorruptInputTest`, `InputIntegrityTest.anObjectWithoutAChecksumNeedsTwoEqualResponses` and `ObjectChecksumTest`.
Plain, CRC-32, SHA-256, SSE-S3 and SSE-KMS objects loaded from MinIO, as single and as multipart uploads. Amazon S3 was not tested.

**Cost.** One HEAD per object and one per uploaded part, all columns of a Parquet object, and twice the transfer where no
checksum applies.
