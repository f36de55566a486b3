# Load throughput and memory

The targets, with store latency on: 2 billion ids from portable Roaring in 5 s; shuffled text and Parquet at
50 million ids/s on 8 cores within 1.5 GiB; 40,000 small segments in 2 minutes.

`tools/loading/run benchmark.py roaring|text|parquet|segments` times the whole process, pinned to 8 of 32 EPYC
cores. Other builds and benchmarks used the same cores throughout, so the process got 1 to 3 of its 8 cores and
wall times are upper bounds. No run was made on an idle machine. CPU time and RSS are the usable comparisons.

| Input | First version (load average 53-84) | Second version (load average 114-178) |
| --- | --- | --- |
| Roaring, 2 billion | 5.2-5.7 s, 8.8-9.6 s CPU | 4.7, 6.7 and 7.7 s, 5.5-6.1 s CPU, 388 MiB |
| Text, 200 million | 6.6-6.9 s, 20 s CPU | 9.3-12.1 s, 12.5-13.4 s CPU, 1,182 MiB |
| Parquet, 200 million | 9.9 s, 31 s CPU, 1,826 MiB | 9.4-10.5 s, 22.5-24.6 s CPU, 1,352 MiB |
| The text file 5 times (`--copies 5`) | | 65-66 million rows/s, 42 s CPU, 1,203 MiB |
| The Parquet file 5 times | | 38-40 million rows/s, 74-75 s CPU, 1,444 MiB |
| 40,000 segments | | 65 s, 157 s CPU, 1,968 MiB |

The best text run of 200 million ids was 4.6 s (43 million/s), on an intermediate version at load average 46. In a
similar run the GC log put start-up at under 0.8 s, reading at about 2.3 s, and encoding and upload at about 1.9 s.
So a load of this size misses the rate because of its serial ends. The single-threaded encoder seemed the next
thing to change; [the third version](#third-version) found otherwise. Parquet never reached the rate here. It costs 75 ns of CPU per row, which 8 free cores could run at
about 100 million rows/s at best.

## Changes

| Change | Effect by itself | Kept |
| --- | --- | --- |
| AOT cache for `publish` | A one-id publish: 3.1-3.7 s to 1.8 s. Text: user time 17.0-18.5 s to 13.6-14.9 s. | Yes |
| Extracting six bits per step in `ContainerEncoder` | Not isolated; the loop was 9% of samples before | Yes |
| Transparent huge pages (80fec10) | Text: 5.0-6.3 s with them, 4.6-5.4 s without. Expected to win on TLB misses, but the builder already sorts ids by chunk. | No |
| Chunk lists become bitmaps at 1,024 ids, not 2,048 | Not isolated. Before it, the heap held 1,145 MiB for a 550 MiB set. | Yes |
| Up to four Parquet decoders per load | Within noise: 8.8-12.1 s before, 7.6-9.4 s after. It removes a stage that runs on one thread. | Yes |
| G1 with an expandable heap (235f892) | 1,395-1,422 MiB with one decoder, but 1,657-2,457 MiB with four | No |
| A fixed heap of 1,150 MiB | Parquet: 1,820-1,870 MiB to 1,230-1,350 MiB. A full collection takes about 0.1 s. | Yes |

The fixed heap has no room for a base version beside a full set, so `ObjectLoader` keeps large objects off the heap.
A dry run against a 2-billion-id base then peaked at 1,319 MiB, and `--add` of 2 billion ids at 1,545 MiB.

## Failures

- Parts with one 150 MB row group and a page index exhausted the heap, even with Hardwood's reads limited to 2 MiB.
  The same parts without the index loaded. Decoders are now admitted by their column chunks' size; such a load
  peaks at 1,381 MiB.
- The first benchmark reported 1,664 MiB for Roaring. `ru_maxrss` was inherited from the Python parent, which had
  built the bitmap. The input is now generated in another process.

## Third version

[Benchmarks](../../docs/benchmarks.md#loading) has its figures. One build's user time for the same text file ranged from
7.3 to 16.1 s within 15 minutes, so even CPU times compare only between alternating runs.

The guess that the encoder was the bottleneck was wrong. Sampling `/proc/PID/task/*/schedstat` during a 5.2 s text
load gave 0.8 s of start-up, 2.1 s of reading, 1.2 s of sorting, encoding and upload, and 1.0 s of commit and exit.
The last 0.3 s is CPU time of the exiting thread, probably to unmap the heap. async-profiler put 4.7 CPU seconds in
applying ids to chunks, 2.6 s in GC threads (1.7 s of it in the kernel) and 0.3 s in the encoder's bit extraction. So the
encoder is still single-threaded.

Each row is three alternating runs, before and after. Text and Parquet have 200 million ids, and CSV 50 million rows.

| Change | Load average | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Transparent huge pages again, text | 35-41 | 5.35, 5.52, 5.56 s | 5.80, 5.68, 6.09 s; twice the system time | No |
| [Lists of up to 4,096 ids](unsorted-input.md#lists-or-bitmaps), text | 73-88 | 6.04, 5.61, 5.93 s | 5.10, 4.75, 4.35 s | Yes |
| Uploads on platform threads, text | 70-88 | 5.10, 4.75, 4.35 s | 4.73, 4.41, 4.07 s | Yes |
| Parquet pages decoded by the collecting thread | 110-130 | 7.84, 7.03, 6.54 s; user 19.5-21.3 s | 5.50, 6.06, 7.83 s; user 16.7-17.3 s | Yes |
| `countRuns` without an early exit, text | 70-108 | 3.73, 3.75, 4.10 s | 3.83, 3.72, 3.87 s | No |
| The same plus Parquet in the AOT training run, Parquet | 67-110 | 4.45, 4.55, 4.35 s | 4.42, 4.94, 4.13 s, within noise | Training only |
| `SurvivorRatio=2` and `MaxTenuringThreshold=1` on 82def55, Parquet | 42-49 | 3.60, 3.51, 3.10 s | 3.14, 3.39, 3.23 s | No |
| `PlainRowScanner`, CSV | 40-45 | 7.78, 7.82, 7.72 s; user 9.0-9.4 s | 3.38, 3.46, 23.2 s; user 4.1-5.0 s | Yes |

The 23.2 s run used 6.3 s of CPU, so it waited for something. The cause was not found, and six later CSV runs took at
most 3.0 s. The platform threads' gain matches the 300 ms that HotSpot waits at exit for threads in native code, such as
the pollers of virtual threads. That cause was inferred, and Roaring loads do not show the gain.

All changes together, alternating at load averages of 33-48. The objects' ETags had the same last 8 digits and part count.

| Input | Second version | Third version |
| --- | --- | --- |
| Roaring | 1.72, 1.65, 1.72 s | 1.80, 1.81, 1.74 s |
| Text | 2.66, 3.09, 2.78 s; user 7.3-7.8 s | 2.84, 2.68, 2.63 s; user 5.5-5.7 s |
| Parquet | 3.72, 3.82, 3.47 s; user 10.4-11.6 s | 2.98, 3.09, 3.02 s; user 7.5-7.9 s |

So the second version also meets the targets on a quieter machine. The third needs 25-30% less user time.

### Parquet through Hardwood's internal API

This describes Hardwood 1.0.1. [parquet-32-bit-dictionary-index.md](../bugs/parquet-32-bit-dictionary-index.md) has the later design.

Hardwood's `ColumnReader` passes each page between threads and copies it into batches; its virtual threads' carriers
used about 2.4 s more CPU than in a text load. `ParquetReader` now calls `SequentialFetchPlan` and `PageDecoder`, which
are public classes in an `internal` package. An upgrade may break the build, and needs `.ci/checks/input-files`.

This costs memory for very large pages. Twelve parts with one 80 MB page each peaked at 1,544-1,554 MiB before and
1,865 MiB after. Freeing each compressed page at once did not help (1,928-1,970 MiB). Hardwood keeps two page-sized
buffers per thread, and each of the 8 part threads had decoded a page. Short-lived decoder threads gave
1,660-1,743 MiB, which is still above the old figure. Parts with one large row group and a page index fell from 1,373 to
1,149 MiB.

### Remaining headroom

- In a 3.6 s text load, the 8 workers waited 3.5 s in all for `LineReader`'s sequential read.
- One CSV file with several columns uses one core. An unusual row, such as one with a line break in a field, takes
  the slower general parser: see [input-validation.md](input-validation.md).

## Exact rules in 0.6.0

The details behind the limits in docs/loading.md.

- A decoded Parquet page may take half of the heap, and a footer 1/16 of it. Writers default to pages of about 1 MB.
- `publish-all` and `writer` have a 3 GiB heap, plus up to 1.5 GiB for base versions. Loads of over about 20
  million rows run one at a time while smaller ones continue. Start more writers to run more of them. A writer whose heap is exhausted exits with 3.

- A line of one id may have 64 KiB, as may the first line of a CSV. A CSV row may have 4 MiB.
- A zstd window may have 128 MiB, which excludes `zstd --long=28` and above. Such parts are read one at a time.

## All inputs

| `ARGUMENTS` and input | Seconds | Peak RSS, MiB |
| --- | --- | ---: |
| `roaring`: 2 billion ids | 2.76-3.22 | 366 |
| `text`: 200 million ids | 4.99-5.35 | 1,268 |
| `text --parts 32`: 200 million ids | 4.39-4.86 | 1,204 |
| `text --parts 32 --codec gzip`: 200 million ids | 6.23-6.67 | 1,188 |
| `parquet`: 200 million ids, snappy | 4.55-5.63 | 1,276 |
| `parquet --parts 32`: 200 million ids, snappy | 5.41-5.80 | 1,321 |
| `csv`: 50 million rows, 3 columns | 5.72-6.28 | 648 |
| `csv --parts 32 --size 100000000`: 100 million rows, 3 columns | 4.39-4.97 | 1,265 |
| `text --size 1`: one id | 1.96-1.98 | 133 |
| `segments --runs 1`: `publish-all` of 40,000 new segments | 115-137 | 1,699 |
