# Filling disks with 200,000 small objects

## Problem

At [`peak-local`](peak-benchmark.md#commit-092be7a8), nine disks held 7-10 of 20 GiB after 120 s, while the store served only half of its 5,500 GET/s.
Signing GETs had 42% of a reader's allocation samples, and disk reads timed out on a device that took under 1 ms.

## Roofline

Each object needs one GET for the fleet: 200,000 / 5,500 = 36 s. A reader writes 2.2 GiB of replicas at the default 64 MiB/s: 35 s. The two overlap.
The runs below have a ninth of that, with the same two limits: 22,000 segments, 1,860 MiB and 611 GET/s.

```sh
bin/roost bench --scale peak-local --segments 22000 --tenants 44 --id-count 36400000 --campaigns 2 --publishes-per-hour 8000 --counts-per-hour 40 \
  --readers 3 --zones 3 --store-reads-per-reader 204 --disk-limit 1GiB --cache-limit 64MiB --rate 300 --warm-up 70 --duration 10
```

The driver, the store and the readers shared three cores of a busy VM, so the times are bound by CPU. Each row is one run. The counts are the evidence.

| Three readers | Data GETs | Disks after 70-80 s of traffic, MiB |
| --- | ---: | ---: |
| a37d18da | 46,200, and unfinished | 1,971 |
| The signer, write-through, one loader, batched writes (0171da90) | 35,300 | 2,848 |
| The next build (845b0ec7), with placement by range from the start, and profiled | 44,900 | 2,700 |
| Adjacent partitions share a read, and short replies overlap | 39,500 | 2,865 after 70 s |

The fleet reads 1.07 times the data's bytes, but makes 1.8 GETs an object. The likely cause, which I did not measure: an object above 128 KiB that
spans several readers takes one GET for its directory and one for each loader's pages.
One reader alone made 24,000 GETs, and was full 48 s after its first, where the roofline is 36 s. a37d18da took 25,500 and about 57 s, under more checks.
Killed and restarted, it refused checks for 2 s after its port opened, and read 9 of 1,925 MiB again in the next 30 s.

## Causes

I found most by reading, and did not measure their gains separately.

| Cause | Change | Rejected |
| --- | --- | --- |
| The SDK's signer derives its key and builds several maps for each object. The cache of signatures never hit, since a fill reads an object once. It had 8% of a reader's CPU samples and 25% of its allocated bytes. | One digest and one HMAC on a template for each second. A test compares it with the SDK. It now has 0.6% and 1.6%. | A larger cache |
| A miss wrote nothing, so each checked small object was read twice | Write-through of what memory or a peer has caused to be read | Letting the fill read from memory, which may not keep it |
| A tenant's objects had no loader, because all start at the same id. Each holder read the store unless that id's replica already had the object. | The segment's name selects the id, and so spreads the loads | Delaying the other holders, as before: readers do not advance in step |
| After such a fruitless request, the reader offered the bytes to its own memory. That asked the peer again, and created a record on the heap for each filled object. | A fill adds nothing to memory | |
| A peer refuses a whole object above 257 KiB, so standby copies of up to 1 MiB came from the store | Only the loader reads an object whole | |
| A read was cut at each range slot, even between slots of one loader | They share a transfer | |
| A connection built one reply at a time, and each passes through three threads | Replies overlap up to 128 KiB | |
| Rates counted only at the next sweep, up to minutes later, and per byte, although requests are scarce | A new or doubled rate queues its segment, and a small object's hits count per request | |
| Each object and directory was a write of its own | What arrives together shares a write | |

## A full disk

A third of `peak-local` on 12 cores showed three more faults once its disks were full.

- **Eviction scanned the index for each read,** with 64% of all allocation. It freed only the lowest rank, which often held just the last object's foreign ids. A histogram of blocks by rank now
  gives the cutoff for 0.5% of the space, and the scan allocates nothing for the objects that stay.
- **Standby copies took 0.4 cores for a minute.** Large ones also loaded beside small ones of higher rank, which could then evict them. They now load in rank order and are paced.
- **A new topology swept the whole catalog,** at about 1 kB a segment. The collector then paced the event loops, and p99 was 500 ms for 2 s. A sweep is now paced by its allocation,
  skips the slots without a role, and after a new topology visits only the slots that changed.

The index took 48 bytes and one Java object for each version, and 112 bytes and two if it had a stored directory. It now takes 37 bytes in primitive arrays, which the collector does not traverse.
Objects with more runs keep an `int[]`. Off the heap, its largest size would have been taken from the page cache even if unused.

A handover waited only for memory, whose rates omit the long tail. It now also waits for the disk, except in a disk's first fill, which would leave a new fleet on its first reader.
This has a unit test, and no run that isolates it.

## Timeouts

A timer cannot tell a slow device from a thread that waits for a core or for the collector, and its answer to both was a store read that took longer still.
`io_getevents` now gets the 50 ms as its own timeout, so the kernel decides. The timer remains at 1 s, for calls that block elsewhere.
Three readers counted 12 timeouts before and 0-1 in each of three runs after. No test makes a real device stall.

## p99.9 is still not shown

Three fleets of four readers ran at once on a 32-core VM, each on ten cores, with one virtual disk for all, and with standby copies at a quarter of the write rate:
`--scale local --shrink 4 --readers 4 --cache-limit 100MiB --disk-limit 3GiB --campaigns 4 --publishes-per-hour 300 --counts-per-hour 0 --warm-up 65 --duration 32 --scenario kill:1@83`.
The host was contended, and the echo alone missed 5 ms. No check failed, and no answer was wrong.

| Three runs | p99.9, ms | The echo's | Disk reads a check | Store reads a check, from the kill on |
| --- | ---: | ---: | ---: | ---: |
| `send`, 6,000/s | 13, 23, 29 | 9.5, 15, 6.5 | 4.8-7.3% | 0.000-0.002% |
| `flat`, 1,500/s | 32, 26, 34 | 18, 16, 9.5 | 5.1-6.2% | 0.005-0.010% |
| `largest-hottest`, 6,000/s | 75, 79, 80 | 9.7, 19, 7.0 | 41% | **0.85-1.04%** |

The last row was probably my own pacing: the disks were still loading standby copies at the kill. I doubled their byte rate, and did not repeat those runs.
In one run of [the two-reader case](disk-blocks.md#fleets), whose disks were complete at the kill, `largest-hottest` read the store for 0.000% of its checks. Its p99.9 was 6.9 ms and the echo's 8.2, on three busy cores.

## Global segments after a restart

Four readers without disks restarted on three cores (`--scale rack --readers 4 --zones 1 --segments 4000 --rate 1500 --scenario restart:all@35`), with a log of each read.
The three global segments were read 1.0, 2.0 and 2.2 times. The loader had read all of `opted-out` 3.6 s before a caller left it, because its replies took over 2 s.
Each caller that leaves makes the next loader read the store, and a caller leaves up to three, which fits the four reads and more at `rack`.

The thread that builds replies also waited for the cache's lock to offer each page. That now runs on the cache thread, and a prefetch waits 4 s for a loader that has just started.
Two runs then gave 1.0 for all three segments, and 1.6, 2.1 and 3.0. **The target of 1.5 is not met reliably,** and 24 readers were not run.
The log also showed a reader that answered a check from the store before it had any members. I did not pursue that.

## Hanging a read

The fault `disk-hangs` relied on FIFOs, which cannot be opened for direct I/O. Hanging the device needs root, and an agent from the start would change how two readers start.
So the fault attaches a Java agent to the running reader, which adds a wait to the methods that read and write blocks. In a benchmark, a hang of 4 s gave three timeouts, a p99 of 540 ms and no failed check.

## Not merged

| Candidates | Why they stay |
| --- | --- |
| `Prefetcher` and `FillPlan` | The first ranks pages of the versions in memory, by their own probes, and is all that a reader without a disk has. The second ranks a whole catalog without a record for each segment. With write-through they no longer read the same small object. |
| `PageLoader`, `DirectoryLoader` and `SharedStoreReads` | The first two hold the waiters of any tier's read on the cache thread. The third shares store bytes with peers, which must not wait for that thread. |
| `FetchScheduler` and `HedgedCall` | A store read has one endpoint, and its retries and hedges wait in the rate queue. It shares `StoreRetrier`'s backoff and limit of corrupt reads. |

I also read the block codec, `KeyRange`, `VersionChange` and `FillPlan` for wrong answers, and found none.
