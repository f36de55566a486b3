# Large batches on a cold cache

## Problem

`containsEach` with 10,000 random ids exceeded the Java client's 5 s timeout on freshly started readers, both
for a union of 256 three-id segments and for `d1 AND d2 EXCLUDING sparse` (131 MB, 131 MB and 2 million ids).
The unit test of the widest batch passed, because its store has no latency.

There were three causes:

- The window of 256 requests counted ids, not reads. 256 ids of one small object filled it with one GET.
- At most 32,768 ids are routed at a time, which is four segments of such a batch.
- Every page was its own GET, although the batch needed nearly all of them.

## Options

| Option | Outcome |
| --- | --- |
| Load one id per page, then probe the cache for the others | Not built. A full cache may refuse the page, and each id would then read it again. |
| Raise the window | Not built. Each waiting id retains futures and callbacks, and the GET count stays. |
| `BatchLoad`: one waiter per page, answered from the fetched bytes, and reads of up to 252 KiB | Kept, above 16 missed ids of one segment |
| Route one id of every segment first | Kept. It opens all directories and small objects in one round. |

A scan also kept only pages that its reader owns, so a count of five tiny segments read the store every time.
It now keeps objects of up to 128 KiB in free space, whoever owns them.

## Measurements

`roost dev` with two readers of 512 MiB and 20-80 ms store latency, restarted before each run, so the times include
JIT warm-up. The builds alternated. The load average was 120-136 on 32 cores. Both builds found the same number of
members. The two batch changes were not timed separately.

| Request over HTTP | Before | After |
| --- | --- | --- |
| 10,000 ids, 256 small operands | 9.16, 9.23, 9.17 s | 1.50, 1.46, 1.53 s |
| Its GETs | 256 each | 322, 322, 465 |
| 10,000 ids, three large operands | 6.40, 6.67, 5.18 s | 1.76, 1.10, 1.65 s |
| Its GETs | 5,709, 5,520, 3,638 | 834, 811, 791 |
| The same batch again, directly afterwards | 0.07, 0.05, 0.07 s | 0.16, 0.17, 0.16 s |
| Count of five small segments, median of 21 | 94, 89, 94 ms | 25, 31, 23 ms |

The repeated batch took 0.02-0.04 s in eight later runs on the new build, so its first figure is probably the JIT
compiler, which had had less time.

## Sharing reads between batches

**Problem.** 16 callers of cold 1,000-id batches got no more than 2, about 5 a second. Each batch planned its own reads when it arrived, and only two were admitted.

Since 6467057f `BatchLoader` plans a read only when a connection is free, around the next page of the oldest batch, and extends it over gaps of up to 128 KiB to the pages that any batch needs.
If a share d of the pages is needed, gaps of g pages leave (1 - d)^(g + 1) reads for each. An elevator over each object was not built: a small batch would wait for a whole sweep.

Two one-core readers, objects of 512 MiB, closed-loop HTTP callers, verified answers. Batches a second, one run each at load average 26-29:

| Objects | Bytes in flight | 2 callers | 16 callers | Ratio | MiB/s at 16 |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 24 MiB | 9.2 | 48.6 | 5.3 | 515 |
| 1 | 48 MiB | 8.6 | 43.3 | 5.0 | 505 |
| 3 | 24 MiB | 6.2 | 12.7 | 2.0 | 474 |
| 3 | 48 MiB | 7.2 | 12.0 | 1.7 | 482 |

The gain depends on the callers for each object. With 16 callers these readers use 1.6-1.8 of their two cores, most of it to receive bytes. Other gap lengths were not measured, and the limit stays at 24 MiB.
In the first 14 s of a cold JVM, 16 callers got only 2.7-3.7 batches a second, and some refusals.
