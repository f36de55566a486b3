# Checksums, timeouts and credentials of the S3 client

Amazon S3 was not available. The results are from the test store, MinIO and mock servers.

## Upload checksums

Over HTTP the SDK signs the body's SHA-256, and over HTTPS it sends `UNSIGNED-PAYLOAD`. With the SDK's
default trailer turned off, a body that was damaged after TLS was stored and acknowledged.

| Option | Outcome |
| --- | --- |
| `Content-MD5` | Only for unsigned requests: over HTTP it would be a second hash of each byte |
| `x-amz-checksum-crc32c` | Not built: it changes the creation and completion of multipart uploads, and older stores ignore it |
| Signing the payload over HTTPS too | Chosen. S3 documents it as the checksum of a part. MinIO refused damaged PUTs and parts behind a TLS proxy. |

## Upload timeouts

A part had 5 s plus 1 s per MB in total, but up to 24 parts share the link. Now the timeout restarts
whenever the socket accepts bytes. That is not enough by itself, because buffers can accept a whole
body at once. So the allowance per MB is twice what the last large upload took, timed out or not.

One publish of 128 MiB over HTTPS per cell, in a network namespace with `tc tbf`. It needs 28 write
requests. The times include parsing, on cores that the runs shared.

| Link | f3adcc0 | Idle timeout |
| --- | --- | --- |
| 50 Mbit/s | 38 s, 56 requests | 37 s, 28 requests |
| 10 Mbit/s | Failed after 38 s and 74 requests | 138 s, 28 requests |

## Credentials

The SDK's chain takes the first source that succeeds, so a failing role became the node's identity.
Roost takes the first that is configured. One exception keeps local development working: on a loopback
endpoint, a failing default profile gives unsigned requests and a warning.

The SDK also loads credentials inside a request, whose timeout interrupts the load. With a
`credential_process` of 2.5 s, an f3adcc0 reader had confirmed no poll after 26 s. A thread per client now
calls the provider every 2 s. The same reader was ready in 4 s, and with credentials that expired after
10 s its catalog age stayed under 0.55 s. The first attempt to reproduce this failed, because on a
loopback endpoint the old chain fell back to unsigned requests.
