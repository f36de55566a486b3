# Self-contained blocks on disk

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
| Replicas strictly outrank standby copies | One rank with a discount | A campaign starts on a large audience that has no rate yet, and small standby copies would have displaced it. |
