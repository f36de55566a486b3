# A reader's memory cap and overload

A reader must stay under `--memory-limit` as the kernel counts it, give 85% of 4 GiB to cached data, and keep 80% of its
peak goodput at five times its capacity. `bin/roost bench-overload` measures all three; current figures are in
[docs/benchmarks.md](../../docs/benchmarks.md). The runs below used 16 cores of a 32-core AMD EPYC VM whose other half was
busy, at load averages of 8-57. Peaks of identical code differ by 20%, and the experiments were run once each.

## Roofline

**Memory.** At 4 GiB the heap takes 262 MiB, the JVM outside it 180, connection buffers 40 and store reads 88. That
leaves 3,526 MiB. The arena keeps one 8 MiB region empty and room for one page in each other region, so 3,504 MiB
(85.6%) can hold pages. At 512 MiB the same fixed costs leave 198 MiB.

**Goodput.** Two event loops are the bottleneck in both phases. At the peak they spend 15-17% of their time in the
kernel, and read up to 512 checks at a time from 16 connections. Under overload it is 30-34%: reads are shorter, and
2,000 connections a second are refused and accepted again. With the same cost per check the ceiling is therefore
about 0.68 / 0.84 = 81%, before the scans and the load generator take their share of the CPU's caches. That was the
estimate before the changes below. After them a profile at 4 GiB showed 10% and 13%, a ceiling of 97%.

## Earlier changes

Their measurements were lost. Only these statements survive, in commit messages:

| Commit | Change | Evidence |
| --- | --- | --- |
| 7211956 | Limit each C2 compilation to 24 MiB | One compilation took 90 MiB and pushed a 512 MiB reader over its limit |
| 61f1968 | Shed deep backlogs, and bound pending replies | No figure survives. Measured again below. |
| 5c7173f, d2482eb | Accept up to 1,024 connections a round | The accept queue hid a backlog that took a minute to drain |
| cfe0b4d, f144fe2 | Shenandoah instead of Serial, with more native memory | Serial's full collections outlasted the peers' silence threshold. No figure survives. |
| 120bbfd | Retry hints of 2.5-5 s for shed connections | No figure survives |
| a041b3c | Charge partial HTTP requests for their parsed headers | 10,000 connections with 1,500 header lines each brought down a 512 MiB reader |

## Goodput was 37-56% of the peak

At 1c746cb the cap, the hints and the recovery held, but goodput was 44% at 512 MiB and 56% at 4 GiB.

**First guess: the collector.** At 512 MiB its thread was 97% busy and the event loops only 51-54%. Each cycle took 250 ms
and freed 22 MiB, and Shenandoah then stalls whichever thread allocates. Store reads allocated 36 of the 61 MB/s.

| Experiment with a cache of about 200 MiB | Peak, million checks/s | Overload | Share |
| --- | ---: | ---: | ---: |
| Unchanged, three runs (two with a profiler) | 1.23, 1.34, 1.25 | 0.55, 0.50, 0.55 | 44%, 37%, 44% |
| Generational Shenandoah; it also stopped the process five times | 1.49 | 0.46 | 31% |
| Two collector threads | 1.52 | 0.72 | 47% |
| A heap of 500 MiB | 1.70 | 0.93 | 55% |
| A heap of 500 MiB and no intersections | 1.90 | 1.07 | 56% |

So neither the collector nor the scans were the main cause. With the large heap the event loops were still only 45% busy.

**The cause was shedding too much.** Once a round had taken 100 ms, every further connection with 8 KiB waiting was
refused. A connection of this test needs about 250 ms to queue that much, so a round refused most of them, and the event
loops ran out of requests until the refused ones came back. Now the probability of a refusal rises from 0 at 100 ms to 1
at 800 ms, and hints start at 0.5 s. The cost is that a round, and with it the latency of every client of a saturated
reader, can reach 800 ms.

**Then the collector mattered.** While connections are being shed, only about 60 misses may now wait, instead of 6,000.
Refusing all misses would keep a cold cache cold for as long as the overload lasts.

**Scans mattered too,** although removing them had gained only one point while the event loops were idle. At 4 GiB their
operands are cached, and 200 intersections in 20 s read about 10 GB/s. The likely effect is that they evict the checks'
data from the CPU's caches; that was not measured. While connections are being shed, a scan now pauses 4 ms after each
0.2 ms of work. That cut the completed intersections from 204-226 to 88-95, which includes those that end after the load.

| Change | Setting | Before | After |
| --- | --- | ---: | ---: |
| Gradual shedding | Heap of 500 MiB | 55% | 84% |
| Gradual shedding | 4 GiB | 56% | 81% |
| Limiting misses (removed from eeea065 to measure it) | 512 MiB | 44% | 112-118% |
| Slowing scans, seeds 11 and 12 | 4 GiB | 78%, 71% | 84%, 96% |
| Shedding at all (removed from eeea065) | 512 MiB | A check after the load timed out after 60 s | Recovery in 1 s |

The first two rows and the two removals used phases of 12 s instead of 20 s.

At 512 MiB goodput can exceed the "peak". The peak phase sheds no connection, so it admits every miss and is itself
limited by the collector. Against the peaks with a heap of 500 MiB, its 1.41-1.48 million checks/s are 74-87%.

## TLS broke the cap

600 TLS connections sent `SMISMEMBER` with 10,000 ids (170 KB), one at a time each, obeyed retry hints and checked every
answer. The reader, an HTTPS test store and the Python client shared 4 cores of the same VM, at load averages up to 125.
Each figure is one run. `.ci/checks/memory` is a short form of the test.

At f3adcc0 a 512 MiB reader peaked at 650 MiB. Native memory tracking showed all categories steady except `Other`, which
rose from 36 MiB to 203. Netty 4.2.21's `CleanerJava9` calls `ByteBuffer.allocateDirect` and only then compares its
counter with `io.netty.maxDirectMemory`. So each refused 256 KiB chunk stayed resident until a collection, and closed a
connection with a stack trace. `DirectCleaner` checks first, but Netty selects it only if it may open `java.nio`.
Lowering `-XX:MaxDirectMemorySize` was not tried, since the JDK sleeps and retries before it fails an allocation.

Allocations failed because the budget did not see the TLS handler's buffers: 1,000 connections with one partial record
each took `Other` to 122 MiB. The heap estimate of 12,000 bytes a connection was about right: an established one takes
5.9 KB, and one in mid-handshake 12.7 KB. These changes were measured only together:

- Partial records move to a buffer of their size and are charged, as is the input of a handshake.
- A connection reads the available rest of a record or of a large request in the same round.
- A partial RESP or native request is refused alone, and its rest is skipped.
- An evicted connection discards its input for 2 s. Closing at once reset it, which destroyed the refusal.

The runs below had 8 s of misses, 15 s of these batches, and 20 s of mixed batches, misses, pages and counts over all
three protocols, with a pre-touched heap. The counts are those of the 15 s.

| Limit | Code | Peak, MiB | Answered | Refused | Connections closed | Log lines |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 512 MiB | f3adcc0 | 654 | 12 | 78 | 3,620 | 128,295 |
| 512 MiB | 9aadfb5 | 461 | 9,277 | 941 | 0 | 1 |
| 4 GiB | f3adcc0 | 4,168 | 2,973 | 683 | 2,132 | 61,266 |
| 4 GiB | 9aadfb5 | 4,000 | 13,475 | 758 | 0 | 1 |

At 4 GiB the cache held only 512 MiB, so those peaks are the measured ones (1,154 and 1,042) plus the unused cache.
Without TLS, `valkey-benchmark -c 50 -P 64 GETBIT` gave 3.13, 2.94 and 2.48 million checks/s before and 3.10, 2.73 and
2.83 after, run alternately. The warm-up runs gave 2.75, 2.95 and 2.46 against 2.41, 2.48 and 2.50.

### Loopback hid three more faults

On loopback the rest of a request is nearly always available. Through a proxy that forwards 4,344 bytes per connection
every 20 ms, the first fix (d72cb13) failed allocations again, although only half of Netty's limit can be charged.

| Cumulative change, 512 MiB, 15 s | Answered | Connections closed | Allocations failed |
| --- | ---: | ---: | --- |
| Thread caches of 4 buffers a size instead of 256 | 315 | 582 | Not checked; the log had stack traces |
| 16 MiB more buffers with TLS, as 600 partial records alone fill 6 MiB | 340 | 0 | Not checked; the log had stack traces |
| Refuse the newest partial request unless the oldest has stalled | 839 | 0 | No, but 92 times without TLS |
| Large partial requests leave the pool | 723 | 0 | No, nor without TLS |

When all requests advance evenly, evicting the oldest discards the one nearest to completion. The first guess for the
failed allocations was the thread caches, whose own effect was not isolated. What ended them was moving buffers of up to
256 KiB out of a pool whose 256 KiB chunks small buffers can pin.

### TLS in the plan

With equal budgets, TLS on both sides raised the peak from 478 to 499 MiB, so the JVM's minimum outside the heap is 20 MiB
higher with TLS. A heap histogram under misses suggests 35 KB for each TLS connection to the store, so the heap grows by
16 MiB for 400 of them, and by 4 MiB for peers. Three readers with TLS between them peaked at 440-459 MiB; a large fleet
was not measured. 9aadfb5 added the 20 MiB at every limit, which left 96 MiB unused at 4 GiB and a cache under 85%.

## A JDK without Shenandoah

The launcher starts a JVM with Shenandoah's options to see whether they work. No JDK without it was run: the tests wrap
Temurin's `java` in a script that rejects those options. Without TLS, at 512 MiB, under misses and the mixed load:

| Collector | Peak, MiB | Answered in 22 s | Longest collection pause, ms | Pauses over 50 ms |
| --- | ---: | ---: | ---: | ---: |
| Shenandoah | 478 | 12,527 | 0.4 | 0 |
| G1 | 470 | 19,010 | 105 | 6 |
| Serial | 475 | 17,634 | 107 | 20 |
| ZGC | 462 | 11,489 | Not logged | Not logged |

ZGC has no compressed references, so the heap budgets would understate its objects, and a full heap ends the process.
G1 was chosen, with a pause target of 10 ms. In the three-phase run it peaked at 460 MiB with TLS and 479 without. Its
safepoints took 8 and 6 ms at the median and at most 176 and 140 ms; Shenandoah's took 0.5 and 0.4, and at most 16 and 89.

## The warm-up broke the cap

With the [warm-up](cold-start-collapse.md#warm-up-and-ahead-of-time-cache), overloaded 512 MiB readers peaked at 520 and
528 MiB. The suspect was the ahead-of-time cache, whose 67 MiB stay resident, but it leaves only 5 MiB of metaspace.
A memory map of three overloaded readers showed a temporary reader's 12 MiB fetch pool in one of them. The pool was
freed only once all its buffers were released, which a read in flight at shutdown can prevent. Two temporary readers
could leak 24 MiB. The collector now frees the pool.

Without such a leak, the JVM outside its heap peaked at about 157 MiB in that run, and at 163 in the 528 MiB one if both
pools had leaked there. Its budget rose from 166 to 180 MiB. TLS now raises the
connection buffers to 28 MiB instead of by 16. The TLS check then peaked at 459 and 446 MiB with the two collectors,
unused cache included. The two failing runs were not repeated.

Before that fix, 14 readers of 4 GiB with full caches peaked at 4,071-4,078, 4,081-4,087 and 4,096 MiB on separate
machines. Those steps fit none, one and two leaked pools. The remaining 18 MiB are too few for the connections of 200
readers, so the budget at 4 GiB rose from 180 to 202 MiB, and TLS adds its 20 MiB at every limit. The cache's share is
then 85.5% without TLS and 84.6% with it.

Huge pages with a pre-touched heap raised the peak from 396 to 414 MiB (100 MiB of cache), and are off.

`JvmLimits` now computes the heap size, from the same parser as the command. The launcher used to parse the arguments itself.

The [memory monitor](memory-monitor.md) now enforces the limit, and lends the cache 32 MiB of these budgets.

## Not solved

- An allocation that fails in Netty's own read or write path closes the connection without a refusal.
- Over about 700 TLS connections that all hold a partial record exceed the budget at 512 MiB. Some are then refused and closed.
- Kernel socket buffers are outside the resident set, and so outside the limit.
- A shed connection loses its unanswered requests and gets one refusal for all of them. About 50-60% of the checks that the
  benchmark sends end that way.
- The benchmark's loading phase caches only 3,141 MiB at 4 GiB, and the cache fills during the measured phases. Probing
  more pages (c80dfad) changed nothing and was reverted; the cause is unknown.
- The native protocol probes one check at a time, at about 900 ns each in this workload. Overlapping the probes as RESP
  does would raise the peak, but not the share.

## The cache at the end of an overload

With a full cache, 0.5.0's `bench-overload` ended with 198 MiB of 512 cached (38.8%), and 3,504 MiB of 4 GiB (85.6%). The larger heap of 0.6.0 lowers the latter to at most 80%.

## Exact rules in 0.6.0

`--memory-limit` is divided into budgets, which are seldom all in use. The cache gets the rest plus 32 MiB, at most. In MiB:

| `--memory-limit` | TLS | Java heap | JVM outside the heap | Connection buffers | Store read buffers | Largest cache |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `512MiB` | None | 112 | 180 | 12 | 32 | 208 |
| `512MiB` | Store | 128 | 200 | 12 | 32 | 172 |
| `512MiB` | Store, clients and peers | 132 | 200 | 28 | 32 | 152 |
| `1GiB` | None | 168 | 183 | 16 | 40 | 649 |
| `1GiB` | Store, clients and peers | 188 | 203 | 28 | 40 | 597 |
| `4GiB` | None | 510 | 202 | 40 | 88 | 3,288 |
| `4GiB` | Store | 526 | 222 | 40 | 88 | 3,252 |
| `4GiB` | Store, clients and peers | 530 | 222 | 40 | 88 | 3,248 |

On Linux a reader samples its resident memory every 2 ms, and shrinks the cache to keep 24 MiB of the limit free. Every 10 s
the cache regains half of the memory that stayed unused. Under heavy load a 512 MiB reader kept 155-190 MiB of cache, or 121-152 MiB
with TLS. The limit is exceeded only if no cache is left, or if native code allocates those 24 MiB before the next sample.
The sampling thread releases the memory itself, so a busy cache does not delay it.

The smallest limit is 336MiB, or 400MiB with TLS on all connections. Amazon S3 always uses TLS.

Readers use the Shenandoah collector, or G1 on a JDK that omits it. The limit holds with both, but G1 pauses an
overloaded reader for 6-8 ms at the median, against 0.5 ms. The journal has the runs.

Kernel socket buffers lie outside `--memory-limit` but inside a container's limit, so set the container's limit higher.
Cold counts alone can fill 16 MiB of them. Each client connection adds its unread requests and unsent replies.
