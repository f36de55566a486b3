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
