# An empty 200 counted as a write

An independent model tester found that a load was acknowledged although its object did not exist. MinIO answers a held PUT with
an empty 200 when it shuts down, and S3 sends the 200 of a multipart completion before its outcome. On a pointer, a load id's key or
the catalog head, the same reply lost a version, forgot a load id or left readers stale.

## Cause

The AWS SDK parses any 2xx as a success whose fields are null, and Roost did not look at the fields. The mistake in
[proxy-404-forgets-load-ids.md](proxy-404-forgets-load-ids.md) and
[minio-restart-failed-load-is-published.md](minio-restart-failed-load-is-published.md) is the same: a status was taken for proof.

## Fix

`S3Replies` decides for the SDK and for the range client. Every reply that this table does not cover is `UNAVAILABLE`, which
callers already retry and treat as an unknown outcome.

| Conclusion | Evidence |
| --- | --- |
| An object or part was written | 200 and an ETag |
| An upload was created, or completed | 200 and a result with an upload id, or with an ETag |
| An object was read | 200, an ETag and `Last-Modified`. A null ETag had made the next write unconditional. |
| An object is unchanged | 304 with the requested ETag. After another 304 the read is repeated without its condition. |
| A range was read, or the object is too short | A `Content-Range` that says so, or 416 with an error code |
| A page of a listing is whole | `IsTruncated`, a continuation token if it is true, and complete entries |
| A key or upload was deleted | 204 |
| A key or upload is missing | 404 with `NoSuchKey` or `NoSuchUpload` |
| A condition failed | 412 with an error code, or `NoSuchKey` for `If-Match` |
| A request was refused | 301, 400, 401, 403, 405, 411 or 413 with an error code, or `NoSuchBucket` |

A web server's maintenance page has status 200, an ETag and `Last-Modified`, so an HTML reply also needs an ETag with 32
hexadecimal digits. Two stricter tests were not built. Comparing the ETag with the body's MD5 fails under SSE-KMS, and not every
compatible store sends `x-amz-request-id`. A proxy that forges a complete S3 reply cannot be detected.

## Test and cost

`S3RepliesTest` sends every operation of both clients to a server with one fixed reply.

A healthy store gets no more requests. A proxy's own 403 now fails after the 30 s of retries, as `store_unavailable`, and not at once.
