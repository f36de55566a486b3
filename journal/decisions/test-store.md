# Test store: durability and write throughput

**Problem.** Benchmarks need a store that takes 3,500 PUT/s, 20,000 GET/s and 3 GB/s, and fault runs need one that
loses no acknowledged write. All figures are from one shared 32-core VM on ext4 without a journal, at load averages
of 94-250, so they are lower bounds.

## Layout

Each write is an immutable file under a new sequence number. I considered one file per key, replaced by rename, and
did not build it: a GET could pair one version's ETag with another's file, and the keys `a` and `a/b` would collide.
Completing a multipart upload commits a manifest over the part files and copies nothing.

## Synced writes

The first version took 1,915 and 2,115 PUT/s over HTTP. In stack samples of 200 threads writing 1 KiB blobs
directly, about 45% were in the directory's fsync and 45% in the file's. Variants ran alternately for 4 s each:

| Variant | Writes/s | CPU seconds |
| --- | --- | --- |
| A directory fsync per write | 2,675, 2,470, 2,500 | 22, 34, 28 |
| Group commit of the directory fsync (kept) | 3,393, 3,613, 3,347 | 27, 23, 33 |
| Group commit, second series | 3,063, 3,664, 3,298 | 42, 24, 40 |
| Plus a Java lock around create and rename (`4d052ec`, removed) | 2,321, 2,341, 2,216 | 17, 23, 22 |

Group commit gains 35%. I guessed that the CPU went to spinning on the kernel's directory lock and that a sleeping
lock would raise throughput. CPU fell, but throughput fell by 30% too, with most threads queued on the new lock.

## End to end

`java -cp 'roost-cli/target/lib/*' io.roost.bench.store.StoreBenchmark ENDPOINT throughput`, at 20-80 ms and 90 MB/s a
connection. Three rounds of 5 s; the first includes JIT compilation of client and server.

| Requests/s | Before group commit, load 154 | After, load 228-250 | After, load 94-158 |
| --- | --- | --- | --- |
| PUT 1 KiB, 400 connections | 631, 1,915, 2,115 | 815, 2,393, 2,568 | 1,285, 2,792, 2,955 |
| GET 32 KiB, 1,500 connections | 8,902, 25,746, 16,869 | 2,513, 11,633, 14,457 | 9,671, 20,185, 23,379 |
| GET 2 MiB, 200 connections | 2,608, 2,478, 2,029 | 1,536, 1,913, 2,131 | 2,377, 2,602, 2,093 |

That is 3.2-5.5 GB/s. 20,000 GET/s was reached in three rounds, and 3,500 PUT/s over HTTP in none. Neither has been
measured on an idle machine. A restart with 29,606 files took 2.2 s.

## Sharding

Hashing whole keys would put a 330 MB segment on one machine, and a one-second count would measure that machine's
network. So the client stripes multipart objects in 5 MiB parts. This choice is from arithmetic, not measurement.

## A bug that the fault tests found

An injected 503 or 409 was sent before a large request body had arrived. With `Connection: close` the socket was
reset, and the client saw an I/O error. Responses now wait for the end of the request.

## Exact rules in 0.6.0

The details behind docs/test-store.md.

### Options

| Option | Default | Meaning | Fields in `/_roost/settings` |
| --- | --- | --- | --- |
| `--data-directory DIR` | required | Holds the objects. One store at a time. | |
| `--listen HOST:PORT` | `127.0.0.1:9000` | Port 0 picks a free port. | |
| `--token TOKEN` | `ROOST_STORE_TOKEN` | Required beyond loopback. | |
| `--tls-certificate FILE`, `--tls-key FILE` | none | PEM files. The port then accepts only HTTPS. | |
| `--latency MIN[-MAX]` | `20-80` | Uniform latency in ms. A request takes effect halfway through it. | `min_latency_millis`, `max_latency_millis` |
| `--bandwidth MB_PER_S` | `90` | Per connection, each way. 0 is unlimited. | `bytes_per_second` |
| `--read-limit N`, `--write-limit N` | none | Requests/s before 503 `SlowDown`, with one second of burst. | `reads_per_second`, `writes_per_second` |
| `--prefix-read-limit N`, `--prefix-write-limit N` | none | The same per prefix, which is a key's first two directories. | `prefix_reads_per_second`, `prefix_writes_per_second` |
| | 0 | Shifts the clock behind `Date` and `Last-Modified`. | `clock_offset_millis` |
| | true | Whether a write is synced before it is acknowledged. `roost bench` turns it off. | `syncs_writes` |

With a token, S3 clients use it as their secret access key, with any access key id. Other clients send
`Authorization: Bearer TOKEN`. `/healthz` and `/readyz` need neither. A signature dated more than 15 minutes from
the store's clock gets `RequestTimeTooSkewed`. Without a token, signatures are not checked.

A rule has a `fault`, a `probability` (default 1), a `client` (an access key id; default all), a `key_prefix`
(default all) and `delay_millis` (default 1000). A request gets at most one fault, from the earliest rule that
selects it.

| `fault` | Applied? | The client sees |
| --- | --- | --- |
| `OUTAGE` | no | A closed connection |
| `LOST_REQUEST` | no | No response |
| `THROTTLE` | no | 503 `SlowDown` |
| `INTERNAL_ERROR` | no | 500 |
| `CONFLICT` | no | 409 (conditional writes only) |
| `LOST_RESPONSE` | yes | No response |
| `CLOSE_AFTER_APPLY` | yes | A closed connection |
| `LATE_APPLY` | after `delay_millis` | A closed connection (writes only) |
| `SLOW_RESPONSE` | yes | The response, `delay_millis` later |
| `CUT_BODY` | yes | An object's body ends at a random offset |
| `CORRUPT_REQUEST` | unless it has a checksum | One bit of a PUT's body is inverted after TLS: 400 with a checksum, 200 without |
| `CORRUPT_BODY` | yes | One bit of an object's body is inverted |

### Control API

Control requests have no latency or faults and are not counted. Settings, rules and counters reset on restart.

| Request | Does |
| --- | --- |
| `GET`, `PATCH /_roost/settings` | Reads the settings, or changes the fields in the JSON body |
| `GET`, `POST /_roost/faults` | Lists the rules, or appends one |
| `DELETE /_roost/faults` | Removes the rule in the body, or all rules |
| `GET /_roost/statistics` | Requests, throttled requests, faults and bytes by client, operation and top-level directory |
| `GET /_roost/object-bytes?prefix=BUCKET/KEY` | Bytes sent of the objects under a prefix. `except_client=PREFIX` leaves clients out. |

### S3 coverage

Requests are path-style. Supported: GET and HEAD with `Range`, `If-Match` and `If-None-Match`; PUT with both
conditions, plain or `aws-chunked`; DELETE; both versions of ListObjects; and creating, filling, completing, aborting
and listing multipart uploads. Copy, batch delete and ListParts answer 501. User metadata and `x-amz-checksum`
headers are ignored. `Content-MD5` and a hash in `x-amz-content-sha256` are verified.

### Data directory

Each object or part is one file under `objects/`: the content, then a checksummed trailer with its key. Files are
never modified, so `cp -al` clones a stopped store. The index is on the heap and is rebuilt from the trailers at
start-up. A damaged trailer stops the start with the file's name.

Clients route each request themselves. Keys under `data/` are hashed over the shards, and objects over 5 MiB are
striped over consecutive shards. Each other top-level directory is on one shard. The list cannot change once it
holds data. Each shard enforces rate limits by itself, so divide a total limit by the shard count. A range that
spans two stripes is two requests.

`ObjectStoreContract` is one test suite for the test store, the in-memory and sharded stores, and MinIO
(`.ci/checks/minio`). It has not been run against Amazon S3.
