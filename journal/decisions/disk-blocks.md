# Self-contained blocks on disk

[Later changes](small-objects.md) replaced its index, its timeouts and the order of its fill.

## Problem

The [first disk tier](disk-tier.md) kept stored bytes in one file for each range. Three things were wrong with it.

- **A miss cost 80-115 µs and 31-300 KB.** It opened a file, read a whole page and up to 24 neighbours, and passed twice through the cache thread.
- **It filled slowly.** At `peak-local`, 20 GiB of disks held 1.5-2.2 GiB after 90 s. A plan queued at most 4,096 segments, and the next plan came 15 s later:
  273 objects a second, where a reader has 22,000. Only 16 reads were in flight.
- **It held no standby copies, and read the whole share again for each version.**

## Roofline

Random direct reads on one core of the test VM, from a C loop. The size hardly matters, and the number of system calls does: each notifies the virtual device.

| Method | CPU time a read, µs | Elapsed, µs |
| --- | ---: | ---: |
| `pread` of 512 B, 4 KiB, 8 KiB and 36 KiB | 32, 33, 32, 34 | 91, 99, 90, 103 |
| `io_submit` and `io_getevents`, 4 KiB, 1 at a time | 30 | 76 |
| 4 at a time | 11.5 | 34 |
| 32 at a time | 4.4 | 14 |

I had expected small reads from open files to give the factor of four. On this machine they cannot: `pread` alone takes a third of the old cost.
So the workers take all waiting reads and submit them together.

## Design

Only the first column was built. The others were rejected by argument, except for `pread`.

| Chosen | Rejected | Why |
| --- | --- | --- |
| A block holds the index entries and container bytes of one id range | Stored bytes with a checksum for each 4 KiB | A page's index lies before its containers, so a check would need two reads, or the index in memory. For sparse sets it outweighs the containers. |
| Containers are cut anywhere, and keep their bytes | Small pages of whole containers | A bitmap has 8 KiB and would leave a third of its blocks empty. Restoring a page is now a copy, with no encoding. |
| Blocks are allocated singly, with reference counts | A log of regions | Standby copies keep the disk full, so compaction would copy most of each region. |
| A small object takes a whole block | Packing | 44,000 objects waste 4% of 3 GiB. Packing needs compaction too. A directory of one page is derived, and takes none. |
| Versions share the blocks of unchanged pages | An overlay of changed ids; rewriting the share | An overlay still needs the rewrite when it grows, and a derivation in every page read. |
| Pages count as unchanged only by change set and directory together | By equal directory entries alone | That would follow replacements without change sets too. But a changed page with the same length has the same CRC32C once in 2^32, and a large fleet compares that many within years. |
| An unsynced log of the index | Listing files; scanning the blocks | A scan of 80 GiB takes minutes. A record is a statement about immutable objects, so a stale one is harmless. |
| Linux's native asynchronous I/O, with `pread` as the fallback | io_uring | Container runtimes forbid it by default. |
| A miss loads no page. Prefetch promotes what is probed often. | Offering each missed page to memory | That reads eight blocks for one answer. A directory is read once the version's probes have read as many bytes. |
| Small and large objects fill at once, with limits of their own | One queue by rank | The small ones go first and use requests but no bandwidth, and then the large ones do the reverse. The gain was not measured. |
| The disk has its own planner, which reads from memory first | One planner for memory and disk | Memory ranks pages of the versions that it indexes, and the disk ranks the whole catalog. They share the store's queue and reads in flight. |

## A miss

One process on three cores of a busy VM: an 8 MiB memory cache over 540 MB of bitmaps on disk, uniform ids, every answer checked. CPU time is the whole process's.
Three alternating runs of release 0cd6bf2 and of bc870aab, with a driver that is not in the repository.

| In flight | µs an id before | Now | KB an id before | Now |
| --- | ---: | ---: | ---: | ---: |
| 1 check | 368, 333, 401 | 100, 108, 113 | 33-34 | 4.1-4.2 |
| 16 checks | 322, 250, 316 | 19, 20, 26 | 35-48 | 4.2-4.3 |
| 256 checks | 71, 62, 75 | 7.7, 9.6, 9.1 | 22-33 | 4.1 |
| 4 batches of 1,000 | 24, 24, 28 | 5.7, 6.2, 6.5 | 34-35 | 4.6 |

A lone check gains only 3.1-3.7 times: it pays for one notification of the device and two thread wake-ups. On sparse sets, one run, 256 checks took 49 and 7.8 µs.
Restoring pages costs more than reading stored bytes did: a scan takes 0.5-0.9 ns of CPU time a byte instead of 0.3-0.4, and the fill 3.1-3.5 instead of 1.1-1.5.
In one of the runs, and in one of 0cd6bf2, reads timed out on the shared disk and went to the store.

200,000 one-block objects took 11.4 MB of heap and a 12 MB log. A restart loaded them in 0.14-0.33 s, and the first sweep took another 0.35 s.

## Fleets

All processes shared three cores and a disk with other work, so the echo's own p99.9 was 5.6-16 ms. **These runs cannot show a p99.9 of 5 ms.** They show that the store has left it.
One run each, with `--scale local --segments 5000 --shrink 2 --readers 2 --disk-limit 2GiB --publishes-per-hour 60 --counts-per-hour 0 --warm-up 90 --duration 55 --scenario kill:1@128`.

| Further options | Build | Disk reads a check | Store reads | p99.9, ms | The echo's | Slowest check in the second of the kill |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `--workload flat --rate 1500 --cache-limit 64MiB` | 3dff3fae | 3.7% | 0.000% | 12.5 | 11.6 | Up to 154 |
| `--workload send --rate 3000 --campaigns 2 --cache-limit 64MiB` | 3dff3fae | 16.6% | 0.000% | 75.8 | 9.8 | 194 |
| The same | 9335362f | 21.4% | 0.000% | 6.9 | 5.6 | 9.9 |
| The same with `--variant largest-hottest` | 3dff3fae | 32.5% | 0.000% | 45.1 | 9.5 | 119 |
| That with the default cache; peak RSS 488 of 512 MiB | 9335362f | 28.6% | 0.000% | 7.0 | 7.5 | 5.4 |

In the 10 s after the kill, 99.65% and 99.47% of the checks of 9335362f took under 5 ms. The disks took 2.8 GiB in 8-18 s.

`tenants` on three readers (20,000 segments, 2,000 ids/s, 2.2 versions/s, 3dff3fae) read the store for 0.007% of its checks, and for 0.001% after a kill.
Its p99.9 was 24.8 ms and the echo's 15.6. With 60,000 segments and 6,000 ids/s, three cores were too few, and nearly all checks failed.

Three readers were killed together with 1.9 GiB of data, disks of 1,200 MiB, 2,000 checks/s and 300 GET/s. They read 3% of the data from the store again, where 0cd6bf2 read half at 4,500 checks/s.
Nine tenths of that was the fill of the full disks.

## What went wrong

- **Standby copies alone left a tail of 120-190 ms.** The client left the dying reader at once, but the standby forwarded to it until a ping timed out. A single check now
  reads this reader's disk before it asks a peer (9335362f). That raises the steady disk reads of two readers from 13% to 17% of checks, and ends their forwarding. Batches still forward.
- **Replicas first outranked all standby copies.** That leaves a full disk with none, although the hot ones are small. A standby copy now counts a sixteenth of its hits,
  and a replica has a floor, because a campaign may start on an audience that has no rate yet. Neither constant was tuned.
- **Whole small objects do not fit once tenants are placed by range.** A model of `peak-local` gives its 200,000 segments 575,000 holders and 29.5 GiB, with 4.0 GiB on the fullest
  reader of 3 GiB. Wider ranges made that reader worse, because the first tenants are denser. So a disk that is 85% full splits small objects by role and evicts the other readers' ids first.
  Doing that always would make every holder read the store, since no peer could restore the page. This has a test, but no run at that scale.
- **The first codec used `MemorySegment` accessors for each chunk.** The filler of a starting reader spent two thirds of its samples there. Without the optimizing compiler, 600 MB of sparse sets took 67 s of CPU time,
  and 3.9 s on arrays. With it, they took 2.9 and 2.5 s.
- **An id outside a segment's key range read the store,** because its reader has no role in that segment. The descriptor now answers it.
- **The fault test can no longer hang a read.** Its FIFOs relied on a file being opened for each read. It now hangs the opening of the directory, and only `DiskFaultTest` hangs reads. [An agent](small-objects.md#hanging-a-read) has since restored that.

## Exact rules in 0.6.0

### What it holds

- Every partition of which the reader is a replica, whether or not anyone has checked it.
- Standby copies: the partitions that it receives if their only replica fails. They come from that replica, and those with few checks at half the write rate, 250 segments a second, and not in the minute after a reader has left. A single check that reaches the reader uses them instead of a peer.
- Until the space is needed: what it held under an earlier assignment, and the other readers' ids of a segment of up to 128 KiB.

Data is loaded and kept by checks per byte. A standby copy counts a sixteenth of its segment's checks, and a replica at least one a second for each 4 MiB.
Data displaces only data with under half its value.

A new version loads as soon as a catalog poll shows it. If up to 32 change sets connect it to a version on disk, even after a restart,
the reader fetches only those and the directory. Unchanged pages keep their blocks, and changed ones are derived and verified. A replaced or deleted version is freed once no check has read it for 3 s.
A sweep of the catalog repairs the rest. It runs every 15 s, or less often if that would take over 0.25% of a core, and at once for the slots that a change of placement moves.

A handover waits until the disk holds the slots that it gains, unless this is its first fill. A restarted reader uses its files at once, and counts as warm for what they hold. Keep its `--id` or its address, because that decides its share.
Versions resolve as without a disk, so a reader that cannot reach the store still refuses queries.

### Files

All files lie in `DIR/roost-extents`, unencrypted. The reader sets its mode to 0700, and does not use one that belongs to another user.
It deletes only the `.extent` files of earlier releases there.

| File | Content |
| --- | --- |
| `blocks-0` to `blocks-15` | 4 KiB blocks. Each is cut from verified pages, answers for one id range, and has a CRC32C that also covers its object, its range and its offset. |
| `index` | A log of each version's blocks, in checksummed records. It is written twice a second, and a damaged record ends it. |
| `lock` | Locked while a reader uses the directory |

Nothing is synced, because a stale, torn or foreign block fails verification. Pages that the disk restores for memory, scans and peers are also verified against the page directory.
