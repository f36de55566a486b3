# The disk tier

[Blocks](disk-blocks.md) have since replaced this layout and its filler.

## Problem

Above 1% of misses, p99 is the store's latency: 61 ms on `flat` and 94 ms on `largest-hottest`, with a policy close to its bound.
A reader's share of all data is only 2.5 GiB at `local` scale. On the test machine, `dd` with direct I/O read 36 KiB in 0.2 ms,
and 2 MiB blocks at 1.2-1.6 GB/s.

## Design

Only the first column was built. The others were rejected by argument, not by measurement.

| Chosen | Rejected | Why |
| --- | --- | --- |
| One file per byte range of an object, with its name as the only metadata | A log of regions, as in CacheLib | Versions die whole and at different times. A log needs compaction and a saved index; here eviction is `unlink` and a restart is a listing. |
| Stored bytes, with no checksum, header or `fsync` | Elias-Fano pages | Every caller already has the checksum chain from the pointer, so torn, misplaced and foreign bytes fail alike. |
| Only a background fill writes | Writing each missed page | 32 KiB files would need up to 64 times the index, and a page that has never been checked would still miss. |
| Ranking the whole catalog every 15 s | Tracking each change | One pass repairs evictions, damage, lost notifications and changes of placement. |
| Workers read into their own buffer and copy | Reading into the fetch buffer | A hung system call cannot be cancelled, and would hold or later overwrite the shared buffer. |

## Runs

`local` scale, seed 51, 3 GiB a reader. All processes shared 13 cores and one virtual disk, and the machine's load average was 55-102.
Each figure is from one run, and no memory-only run was made beside them.

| Run | Result |
| --- | --- |
| `flat`, before the planner and before peers served from disk | p99 2.19 ms and p99.9 7.2 ms; the echo under load had 1.63 and 7.5. 95% of 20 GiB was on disk after 96 s. During the fill p99 was 8-15 ms. |
| `largest-hottest` at 15,000/s | p99 4.5 ms and p99.9 16.2 ms; the echo had 2.8 and 5.5. The disks served 2,040 reads/s for checks, and the store 75 GETs/s in all. `fincore` found none of one reader's 2.6 GB in the page cache. |
| `send` on the disks of that run | Cut off before its report. Its last three 10 s windows had a p99 of 2.2-2.7 ms, with 0.02-0.08% of checks over 10 ms. |
| `flat` on the same disks, with JVMs that were still compiling | p99 18-27 ms, with 1-3 MB of store reads per 10 s between republishes. The cold count took 1.69 s and read nothing from the store. |
| The same run, after SIGKILL of all readers | Over 99% of checks failed for the remaining 33 s. The readers completed no warm-up round under the load, and the member list took 52 s to reach 8. |
| SIGKILL of all readers at 4,000 checks/s | 24% of checks still failed 30-40 s later. The member list took 20 s after the port opened to reach 4 readers, and 53 s to reach 8. Until then readers own partitions that are on other disks. |
| SIGKILL of a single reader on two cores: 2,000 segments, 200 checks/s | Over the 45 s around it, 43.5% of checks read the disk and 0.045% the store. |
| `flat` with disks of a quarter of the data, seconds 45-70, still short of CPU | Per check, 3.2% disk reads and 1.3% store reads; p99 424 ms. The disks were still exchanging data at 51 MB/s. |
| `flat` with disks of half the data | Cut off while still short of CPU |

## What went wrong

- **Counts ignored the disks.** In the first run each count still read 1 GB from the store, which was all of its 108 GETs/s. A count's part
  runs on one reader, but its operands' partitions lie on others, and peers supplied only what they had in memory. A peer now reads
  its disk just before it builds each reply. That removed the GETs but is slow: three readers on two cores took 5.2 s at the median, and one of four
  counts read 21% of its operands from the store. One reader with everything on its own disk took 0.88 s. Placing large segments by id range would avoid the transfer.
- **4 MiB for the tier was a guess.** The first run exceeded the memory limit by 0.4 MiB, and the second by 14 MiB despite 8 MiB. Readers without a disk
  exceeded it by up to 16 MiB at that time. With 14 MiB more for the JVM, the peak was 495 of 512 MiB.
- **The filler was not cheap.** With disks of half the data and a cold JVM, it used 7.2 s of CPU in under a minute. Stack samples showed the ranking of
  40,000 segments, and eviction, whose order was sorted again after every directory read. It is now sorted per plan and per new version, and ranking is limited to
  5% of the time. The gain was not measured.
- **A new version is read partly twice,** by the fill and by the memory cache's prefetch: 1.2-1.5 times its bytes.
- **Renamed files broke the size limit.** Evicting a file that had been renamed freed nothing, so a 24 MiB tier reached 27 MiB, and 5 MiB reach 8.2 in the test. A missing file now
  stops writes until the next listing. That listing at first kept the other missing files in the index, so each of them could stop writes for another 15 s.
