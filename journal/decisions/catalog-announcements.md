# Announcing many publishes through one head

## Problem

Every publish must write the catalog head before it is acknowledged. At 20-80 ms a request, a read and a
compare-and-swap take about 100 ms, so the head accepts 10-15 writes a second. One write per publish would need about
an hour for 40,000 segments (calculated, not run), and hundreds of separate jobs finish at the top of the hour.

All runs below used the in-process test store with 20-80 ms latency, on a 32-core machine shared with other builds.
Times run from the first pointer read to the last acknowledgement. A separate publisher is a `Publisher` instance
that shares nothing but the S3 client with the others.

    bin/mvn -pl roost-storage -am test -Dtest=ConcurrentPublishTest -Dpublish.benchmark=true -Dpublish.publisherCount=256

## Within a process: group commit

The first caller writes everything that queued up during the previous write. With 256 threads, 40,000 one-id segments
took 61 s and 1,004 catalog requests, compactions included (one run, load average 30-56). The head was 169 kB at the
end, because it keeps 5 s of changes so that polling readers never need the snapshot. At 600 publishes an hour it stays
under 8 KiB, which `CatalogTest` asserts.

## Across processes: backoff, then hints

The first design was jittered backoff alone (commit fe6acc8), on the guess that it would be enough. It was not:
48 publishers already took 8.3 s. Backoff lowers the number of wasted attempts, but each publisher still needs a write
of its own.

Now a publisher that loses the head posts its entry under `catalog/pending/` and lists the others' entries before each
retry, so any winner announces everyone (commit 3622b8e). The entry is encoded in the key, which makes reading all of
them one request. An uncontended publish makes no extra request.

| 256 separate publishers, alternating runs, load average 60-155 | Seconds | Catalog requests |
| --- | --- | --- |
| Backoff alone | 20.7, 19.6, 19.8 | 6,929, 7,151, 6,789 |
| Backoff and hints | 4.7, 4.1, 5.3 | 1,577, 1,595, 1,982 |

The cost is one more kind of key for the collector to delete. Safety is unchanged: a hint names a committed version,
and a publisher still acknowledges only after it has read or written a head that covers its own.

## Smaller choices, by reasoning alone

- Entries carry a hash of the pointer's ETag (8 bytes each). Otherwise every `roost gc` process would read all
  pointers to find the unannounced ones. With it, a settled segment costs no GET.
- The log has a hash chain. Sequence numbers alone would let a follower skip changes when an old head returns and
  reuses them, which MinIO's `If-Match` on a deleted key allows.
- The collector reads the snapshot on every pass. A first draft followed the log incrementally, and would never have
  noticed a snapshot that was damaged later, which stops every new reader from loading the catalog.
