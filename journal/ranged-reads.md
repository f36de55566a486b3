# Ranged reads without the SDK's pipeline

## Problem

Every miss and every scan read is a ranged GET. Through the AWS SDK one cost about 250 µs and 62 kB of
heap once compiled, and milliseconds before. A cold count spent 382 ms of CPU per reader there.

## Options

| Option | Outcome |
| --- | --- |
| Another HTTP client under the SDK | Not built: it keeps the pipeline, and the asynchronous clients put every byte on the heap |
| Netty on the reader's event loops | Not built: a 1 MiB body and its TLS would delay checks |
| Blocking sockets on virtual threads, with httpcore's parser and the SDK's signer, credentials and endpoint rules | Chosen, in commit d7d6261 |

`Range` need not be signed, so reads of one object share a signature for 30 s. MinIO, which verifies
signatures, accepts this. Amazon S3 itself was not available: tests cover its addressing offline, and
TLS against a local server. A plaintext body goes from the socket to the off-heap buffer, and a TLS
body through a 16 KiB array. The SDK still serves proxies, directory buckets and Outposts aliases.

## Measurements

A scratch loop on one thread read 32 KiB ranges of one object from the test store. Three alternating
runs in fresh JVMs, at a load average of 40-75 on 32 cores:

| Thread CPU per GET | SDK | Direct |
| --- | --- | --- |
| First 200 | 4,464, 3,680, 1,936 µs | 278, 292, 313 µs |
| Next 15,000 | 638, 434, 358 µs | 68, 56, 59 µs |
| Next 5,000 | 215, 143, 199 µs | 45, 47, 51 µs |
| Heap per GET, last 5,000 | 60 kB | 4.1-4.4 kB |

These reads reuse their signature; the first read of an object also pays for signing. TLS was not
timed. [Scan execution](scan-execution.md) has the effect on cold counts.
