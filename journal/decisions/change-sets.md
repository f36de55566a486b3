# Change sets

## Problem

Changing 1,000 ids of a 100 MB segment made a reader of f3adcc0 fetch 100.02% of it per publish, and hold both versions
until the switch. A segment published 2.5 times a second also missed 2-4% of its checks.

## Options

Only the kept ones were built. The others were rejected by reasoning, not by measurement.

| Question | Kept | Rejected |
| --- | --- | --- |
| What is stored | The ids whose membership changed, which convert in both directions | Nothing, sharing pages with equal directory entries: 1,000 scattered ids touch about a fifth of the pages. The load's inputs cannot be undone without the base. |
| Memory | Each new page replaces the old one. The old version is answered as the new page XOR the change, for verified chunks only. | Holding both forms of the changed pages evicts that fifth. Answering the new version from old pages builds a chain that grows with every publish. |
| Skipped versions | Each is derived in turn, against its own directory | Composing the changes leaves no answer for a version that another reader serves. |
| Key | The object's key and a suffix | A flag in the catalog would save the GET that finds nothing, but f3adcc0 could not read it. That GET runs beside the directory's. |
| Frequent publishes | Deferrals form a queue | The single deferral ended on the newest version, which the last poll might just have shown. |

The gain of the queue was not measured by itself.

## Runs

Release 0cd6bf2's `roost bench-changes --readers 1` changed 1,000 scattered ids per publish under 2,000 checks/s. With spare CPU, the reader fetched 0.10% of
a 100 MB object, 0.05% of 328 MB and 0.20% of 2.4 MB for each publish, evicted nothing, and missed 0.007%, 0 and 0.050% of the checks. These are the
other runs, on the same 2 cores, which also ran the store, the publisher and the client:

| Object, readers | Publishes/s | Fetched from the store | Missed | Observation |
| --- | ---: | ---: | ---: | --- |
| 2.4 MB, 1 | 1.16 | 0.20% | 0.014% | The publisher could not go faster with 20-80 ms of store latency |
| 10 MB, 1 | 0.86, 0.79 | 2.2%, 2.3% | 0.96%, 0.86% | In the second run, 482 of 491 misses came with the first three publishes |
| 328 MB, 1 | 0.07 | 16% | 1.3% | The fixed warm-up ended before the cache was full. It now waits for the misses to end. |
| 10 MB, 2 | 0.40 | 33% | 16% | The sampled reader derived 3 MB in the first 10 s, and missed nothing in the last 12 s |
| 10 MB, 3 | 0.26 | 121% | 28% | 2,437 checks failed |
| 100 MB, 2 | 0.23 | 64% | 47% | 12,619 checks failed |

The first derivation probably runs interpreted while the compiler waits for a core. Prefetch waits for it, so a late
derivation turns into misses. No run had several readers and spare CPU.

## Exact rules in 0.6.0

A load also stores a change set if at most one id changes for each 32 bytes of the previous object,
up to 8 million ids. That object must exceed 128 KiB, or 1 MiB for a replacement, which reads it during the upload to find
the change. The comparison stops early if most ids differ, or if the reads fail or are slow.

A reader that has cached pages of the segment fetches the new directory and the part of the change that covers them, also
for up to 15 versions that its polls skipped. Unchanged pages pass to the new version without a copy. Each changed page is
derived, verified, and replaces the old one, so the cache never holds both versions. Until the
switch, the old version is answered from the new pages and the changed ids. A check
that needs the new version sooner has its page derived at once.

The reader loads the version like any other if a change set is missing, damaged or not read within 500 ms, or if its part,
at 4 bytes an id, exceeds 40% of the index's limit.
