# Load throughput and memory

The targets, with store latency on: 2 billion ids from portable Roaring in 5 s; shuffled text and Parquet at
50 million ids/s on 8 cores within 1.5 GiB; 40,000 small segments in 2 minutes.

`tools/loading/run benchmark.py roaring|text|parquet|segments` times the whole process, pinned to 8 of 32 EPYC
cores. Other builds and benchmarks used the same cores throughout, so the process got 1 to 3 of its 8 cores and
wall times are upper bounds. No run was made on an idle machine. CPU time and RSS are the usable comparisons.

| Input | First version (load average 53-84) | Final version (load average 114-178) |
| --- | --- | --- |
| Roaring, 2 billion | 5.2-5.7 s, 8.8-9.6 s CPU | 4.7, 6.7 and 7.7 s, 5.5-6.1 s CPU, 388 MiB |
| Text, 200 million | 6.6-6.9 s, 20 s CPU | 9.3-12.1 s, 12.5-13.4 s CPU, 1,182 MiB |
| Parquet, 200 million | 9.9 s, 31 s CPU, 1,826 MiB | 9.4-10.5 s, 22.5-24.6 s CPU, 1,352 MiB |
| The text file 5 times (`--copies 5`) | | 65-66 million rows/s, 42 s CPU, 1,203 MiB |
| The Parquet file 5 times | | 38-40 million rows/s, 74-75 s CPU, 1,444 MiB |
| 40,000 segments | | 65 s, 157 s CPU, 1,968 MiB |

The best text run of 200 million ids was 4.6 s (43 million/s), on an intermediate version at load average 46. In a
similar run the GC log put start-up at under 0.8 s, reading at about 2.3 s, and encoding and upload at about 1.9 s.
So a load of this size misses the rate because of its serial ends. The encoder is single-threaded; that is the next
thing to change. Parquet never reached the rate here. It costs 75 ns of CPU per row, which 8 free cores could run at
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
