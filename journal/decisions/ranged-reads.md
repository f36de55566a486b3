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

## What the direct path had left out

It connected to the first DNS address only and signed with the local clock. The SDK, which polls the
catalog, tries each address and corrects skew, so misses failed while `/readyz` passed. With a hosts file
that lists a closed address first, f3adcc0 was ready, refused a miss and logged nothing about it.

Both paths now rotate over the addresses, with half of the request timeout for each. The direct path
puts a failed address last for 30 s, builds the SDK's exception from an error response so that one
function classifies both, and takes the store's `Date` from a refusal for skew.

## A burst of TLS handshakes

A new 512 MiB reader got misses from 200 connections for 8 s, against the HTTPS test store (RSA 2048,
20-80 ms). Another connection repeated a cached check, and a third sampled
`roost_freshness_age_seconds`. At 1.9 s the reader refuses cached checks. Each cell lists the largest
age of each run in seconds, with the refused cached checks in parentheses. Other cores were busy.

| Design | Reader on one core | On two cores |
| --- | --- | --- |
| f3adcc0 | 1.9 (0), 4.7 (206), 3.4 (139) | 1.4 (0), 1.4 (0), 2.2 (28) |
| Handshakes compute on one of the two carrier threads | 2.2 (29), 4.0 (155) | 2.7 (66), 1.6 (0) |
| That, and polls on platform threads | 0.66, 0.67 (0) | 0.60, 0.55 (0) |
| Only polls on platform threads (chosen) | 0.62, 0.63, 0.67 (0) | 0.59, 0.57, 0.58 (0) |

The first and last rows ran alternately. The first guess blamed the handshakes, and gave them a
permit that they released during each socket read (`HandshakeSocket`, commit 095ba9f). A flight
recording then showed 1.6 s in which no poll's virtual thread started, while the carriers mostly read
TLS bodies. Virtual threads are not preempted, so any computation on them can delay a poll. With
polls on platform threads the permit did nothing for freshness and nothing consistent for misses, so
it was removed. An interrupt no longer ends a poll's socket read; the 2 s request timeout does.

The burst's own misses are no better: on one core 17-172 of them were still refused as unavailable,
and the slowest took 4.6-5.7 s. On two cores the slowest took 1.8-2.9 s, against 1.5-2.6 s before.
