# Intact inputs on `minio --no-compat` are refused (open)

**Found by** an independent model tester. b050df6 loads them, because it [verified no input](s3-input-unverified-bytes.md).

**Symptom.** An object that was uploaded without a checksum fails with "bytes that differ from the object's checksum".

**Cause.** In that mode the ETag of a PUT is random, and Roost takes it for an MD5. The ETag of a multipart upload does not match
either. No header of MinIO 2025-01-20's response to a HEAD shows the mode, so the object looks like a damaged one.

**Evidence sought** on that MinIO, with and without `--no-compat`:

| Request | Difference between the modes |
| --- | --- |
| HEAD, also with `partNumber` or the checksum mode | None in the headers. No ETag of a PUT has the suffix `-1`. |
| `GetObjectAttributes` | None. It lists the parts' sizes, but not their ETags. |
| The ETag of a PUT or an uploaded part | A version 4 UUID, like one MD5 in 64. With `Content-MD5` it is the MD5. |
| The ETag of a multipart upload | None: it is a hash of the parts' ETags. |
| `CopyObject` | The copy's ETag is the MD5, but that is a write. |

So the responses for an intact object in that mode can equal those for a damaged one in the default mode.

**Not fixed.** Each option would load damaged objects that are refused now. None was built.

| Option | What it would load |
| --- | --- |
| Accept two equal reads after a mismatch | Every object that is damaged in the store and has only an ETag |
| Do so only if the ETag has the six fixed bits of a random UUID, as the observed one did | One in 64 of those. Multipart uploads would still be refused. |
| Probe the mode with a PUT | Those on that server whose ETag is an MD5, such as copies. It also needs write access. |

A refusal loses nothing, and an upload with a checksum or a downloaded file loads.

**Test.** `ObjectChecksumTest.expectedFailureAcceptsAnIntactObjectWithARandomEtag`.
