# Cache policy, cached form and prefetch

## Problem

A miss waits 20-80 ms for the store, so p99 is the store's latency once 1% of checks miss. At `local`
scale the fleet caches 1.6 GiB of 19 GiB. The first cache (commit `b22cd45`) loaded pages on demand
under Caffeine's W-TinyLFU, in their stored Roaring form.

All figures come from `roost bench-cache`, which replays the benchmark's traffic against the real
policy code in virtual time. It is deterministic, so each figure is one run. The policy was written
against seed 1. The tables use `--seed 11 --data-seed 12`, 120 s of warm-up and 180 s measured.

## Policy and cached form

`roost bench-cache --scale local --cache 210MiB --baselines`. The rivals are favoured: their reads take
no time and their directories are free.

| Checks that miss | `send`, Roaring | `send`, Elias-Fano | `flat`, Roaring | `flat`, Elias-Fano |
| --- | ---: | ---: | ---: | ---: |
| LRU per reader | 32.5% | | 51.7% | |
| Partitioned LRU | 1.65% | 0.92% | 9.91% | 3.96% |
| Partitioned W-TinyLFU | 1.67% | 1.00% | 7.49% | 3.67% |
| Hits per byte, with prefetch | 0.79% | **0.32%** | | **2.21%** |
| Lowest possible | | 0.29% | | 2.14% |

W-TinyLFU was expected to beat LRU on `send` and did not. The likely reasons: a page at the edge of
the cache gets less than one hit in five minutes, so a per-page frequency carries almost no
information, and campaigns miss under any policy that loads on demand. Pooling the counts of a
version's pages gives the estimate that a single page cannot.

Elias-Fano gains more than the factor of two that containers alone suggest, because it is applied to
a whole page. Most segments have one or two ids in a chunk, where the stored form spends 6 bytes of
index on 2 bytes of data. It costs a conversion at each load and at each scan of a cached page, so a
page keeps its stored form unless Elias-Fano saves an eighth. Clustered pages list their non-empty
chunks, so that the gaps between clusters cost no bits.

## Each part's own gain

`--ablations` removes one part at a time. `full` is `--scale full --cache 3450MiB --warm-up 300`.

| Without | `local` misses | Worst 10 s | `full` misses | Worst 10 s |
| --- | ---: | ---: | ---: | ---: |
| Nothing | 0.318% | 0.41% | 0.555% | 0.66% |
| Read-ahead | 2.929% | 4.05% | 5.215% | 5.76% |
| Elias-Fano | 0.790% | 0.97% | 0.684% | 0.73% |
| Filling popular versions | 0.569% | 1.58% | 3.017% | 3.86% |
| Warming a new version | 0.381% | 1.07% | 0.620% | 1.18% |
| Restarting history on a stop or surge | 0.341% | 0.47% | 0.556% | 0.66% |
| Lowest possible | 0.287% | | 0.345% | |

- Read-ahead matters most. Every check that reaches a page during its 50 ms read misses, so one page
  costs an ordered campaign about a hundred misses. The rivals' instant reads hide this.
- Warming barely moves the mean, but without it the window of a global publish passes 1%.
- Change detection was expected to be essential, to free finished campaigns. It gained 7% on this
  seed, nothing on seed 1 (0.204% without, 0.206% with) and nothing at `full` scale, where the cache
  is still filling. It stays for the first case, and is the first candidate for removal.

## Failures

- **Hot versions had no background.** A page is rated by its own count if that stands out from the
  version's background rate. In a global segment every page stood out from an empty background, so a
  page whose history was wrongly restarted got almost no value and was not warmed at the next
  publish. Treating the majority as the background took seed 1 at 270 MiB from 0.206% to 0.196%, and
  misses on global segments from 0.004% to 0.000%.
- **An owned range of empty keys.** A reader keeps only the directory entries of its own partitions.
  A partition that lay wholly between two pages had no entry, and its checks failed. The first
  `full` simulation found this.
- **The metadata budget was soft.** Reads in flight kept removed tables alive, and trimming waited
  behind the misses on the cache thread. A cold start at 100,000 checks/s held 57 MB of tables in an
  80 MB heap and all readers exited. Reads now refer to pages alone, and a full budget admits only
  the requested entries.
- **It became soft again, and its test was loosened to match.** 300 concurrent misses took 1,293,872
  bytes of a 1 MiB budget: whole tables filled it, and directories and the later misses' records came
  on top. Each directory read now reserves 1 KiB, and tables and directories get only what is left.
  A miss that arrives at a full budget still gets its record until the next tick. Refusing it would
  fail a check to save 600 bytes, and admission already bounds the number of misses.
- **Pages served for a silent owner kept the pooled rate** of their version although no more checks
  came. Found by reading the code; they now lose their value 10 s after a hit.
- **Relearning after a crash is slow.** With one of 8 readers killed, misses were 0.74%, 0.39% and
  0.34% in the next three 10 s windows, against a bound of 0.227% (seed 1, 270 MiB). Hence the standby
  hints in [membership.md](membership.md).
- **Simulating 200 readers whole took 18 minutes**, bound by cache misses on 16 GB of page records.
  Simulating the Zipf checks of 16 readers takes about 3.5 minutes per 300 s. That is still far from
  the seconds that were the aim; `local` takes under a minute.

## Memory safety

Reference counts would put two atomic writes on each probe, and epochs would let a stalled thread
block eviction. Neither was built. A probe instead reads optimistically and then confirms that the
page's location, which includes a generation, is unchanged. The same check makes compaction safe, so
the arena bump-allocates variable-size pages and cannot fragment. It reserves about 2% of the bytes
for that. `PageArenaTest` races probes against eviction and compaction.

## Second policy: fleet-wide rates

The sections above describe the first policy, in release `f3adcc0`. With 200 readers it missed 1.6 to 2 times the bound,
because no reader saw enough of a segment's traffic to rate it. Three quick checks of one cold id started read-ahead, a
random batch looked like a surge, and a full cache kept no scanned page. Handover needed four kinds of hints.

The second policy takes each segment's rate from the planner, and uses local counts only to raise it. That one input
replaces all hints. [docs/cache.md](../../docs/cache.md) has the rules. All figures are single runs of `bench-cache` with
`--cache 210MiB` (3450MiB at `full`), on the default seed unless stated. The simulator has no CPU or network limits.

### Decisions taken without a measurement

- **Local counts never lower the fleet's rate.** A reader that holds a few ranges of an ordered campaign's audience sees
  nothing until the campaign arrives, so a Bayesian update would evict exactly those pages.
- **A probe writes only to its page**, and enqueues the page once per tick. The cache thread does all counting, so the cost
  of a load report follows the probed pages.
- **A page remembers its last id.** That separates retries and hot ids from campaigns without a time threshold.
- **A page's probes count as spread for 2 s after it becomes an outlier.** An ordered campaign is always on an outlier, and
  would otherwise look like one hot page to the planner.
- **An abandoned read is cancelled only after 300 ms.** Cancelling at once would leave a page uncached for ever if every
  caller's timeout were below the store's latency.
- **The index stays on the heap**, with a limit raised by 14 MiB. Letting it compete with pages for the same bytes needs an
  off-heap index, which was not built.

### Steps and their gains

| Change | Traffic | Before | After |
| --- | --- | ---: | ---: |
| New versions and the pages that they displace skip the rate limit | `local`, `narrow-range`, the 10 s of a global publish | 0.14% | 0.09% |
| Fix the read-ahead cut-off (below) | `local` at 20,000/s with side traffic, worst 10 s of the descending campaign | 1.24% | 0.46% |
| Good-Turing rate for unprobed segments | `local` at 40,000/s, `drifting` | 0.443% | 0.414% |
| The last two together | `local` at 40,000/s, `narrow-range` (bound 0.037%) | 0.123% | 0.076% |
| Order prefetch by hits per byte plus 256 KiB a request | `rack --restart`, seconds 0-10, 10-20, 20-30 | 8.5%, 2.7%, 0.58% | 5.1%, 0.85%, 0.41% |

The third and fourth rows also include the faster fill at high miss ratios. The last row's second run also had the adaptive
window below, and a larger burst allowance in a surge.

### Failures

- **The read-ahead cut-off compared weights with bytes.** A campaign that is too large to hold ignores the fleet's rate. In a
  hot id range a page weighs hundreds of times its length, so a 23 MB audience was never loaded. An eighth of the cache was
  also less than a reader's share of a global segment at `local`. It now takes bytes, a quarter, and mostly sequential traffic.
- **Allowing one surge per 3 s.** A window that an old stray miss had opened gave a surge a tiny rate, and blocked the real
  one. A strided campaign missed 5.5% instead of 1.1%. A surge now only has to be eight times the previous one.
- **A constant rate limit.** At `full`, 11.6 MB/s a reader kept misses over 1% for 250 s and filled 95% after 540 s. While p99
  is the store's latency, smooth fill traffic protects nothing.
- **An adaptive window for drifting popularity.** The planner scored windows of 60, 180 and 900 s by Poisson likelihood and
  used the best. `drifting` went from 0.414% to 0.411% (bound 0.251%) with 10% more GETs, and steady traffic wrongly chose
  short windows too. It was dropped without a commit. So old rates are probably not the cause of that gap.

## Left open

- `drifting` is at 1.65 times its bound, and rose from 0.37% to 0.48% in the run's last minute. The cause is unknown.
- Without a change set, warming a 328 MB version holds two copies for 3 s and evicts that much of the tail.

## Exact rules in 0.6.0

### How a page is rated

| Source | Used for |
| --- | --- |
| The planner's fleet-wide rate of the segment | All pages of the segment, also before this reader has seen a probe |
| The pooled counts of the segment's pages on this reader | A fleet without a planner, and a partition that is hotter than the rest |
| The page's own count | A page that is far hotter than the others |
| Eight misses at eight times the expected rate | The first 3 s of a surge |
| The planner's fleet-wide sample of the probed ids | How a segment's rate is spread over its pages, as when recent ids are checked most |

Counts decay over ten minutes, and restart when traffic surges or stops. Quick repeats of one id count once, and a single
batch counts as a few probes. Traffic that continues is counted in full within seconds. Scans count nothing.

| Role in a partition | Its pages |
| --- | --- |
| Replica | Are prefetched by rate. The directory of every rated segment is kept, so a miss is one GET. |
| Standby | Are second copies. The best stay within the planner's share of a full cache, and others use free space. |
| None | Stay for 5 s after the role ends, and then only by their own hits of the last 10 s. |

### Prefetch

A page is prefetched if it is worth 1.4 times the pages that it displaces, the best first. A read takes up to 2 MiB, and
bridges cached pages. Up to 16 MiB are in flight. Pages with less than a hit in 30 s are paced in proportion to their hits,
down to 16 MiB/s. After a failed read, a version has one read at a time until one succeeds.

A miss also reads up to 12 such pages on each side of its own, or an aligned block while the store limits requests.

A new version without a change set loads before the switch, into free space and in the place
of pages with under an eighth of its hits per byte. The rest loads at the switch, in the place of the old version. That is
freed after 3 s, unless queries still name it.

### Probes

A check probes one operand at a time, and only for the ids that are still undecided. The operand that has recently decided the most
ids for its cost goes first. An event loop probes up to 32,768 ids times operands for each read; further batches run in slices on other threads.
The probes of a busy version are counted by sampling.

### Memory

Pages lie off the heap. The index is on the heap, with its own limit of 22 MiB plus 1% of the cache. It takes about 550
bytes for a one-page segment, 24 for each directory entry and 80 for each cached page. So a 512 MiB reader holds about
40,000 segments, however small they are. Beyond the limit, the segments with the fewest hits per index byte are dropped.

When the process nears its memory limit, the cache returns memory to the kernel at once. That evicts the
pages in it whatever their rank, and prefetch loads the valuable ones again.

### Simulation

These are single simulated runs with `--seed 71 --data-seed 72`, to which the policy was not tuned. `local` and `rack` use
`--cache 210MiB --duration 120`, after a warm-up of 120 and 150 s. `local` uses `--rate 40000`.

| Checks that miss | Roost | Lowest possible |
| --- | ---: | ---: |
| `local` | 0.405% | 0.342% |
| `local`, beside `retries`, `random-batches`, `hot-ids` and `strided` in turn | 0.407% | 0.342% |
| `local`, `narrow-range` | 0.073% | 0.042% |
| `local`, `hot-ids` | 0.392% | 0.317% |
| `local`, `low-ids` | 0.133% | 0.080%, or 0.100% beside the copies |
| `local`, `drifting` | 0.338% | 0.210% |
| `local`, `largest-hottest`, `--rate 15000` | 12.6% | 12.3% |
| `rack` | 0.368% | 0.274%, or 0.327% beside the copies |
| `full`, six sampled readers, seconds 350-420 | 0.41% | 0.343%, or 0.399% beside the copies |

| `full`, seconds after a first start | 10 | 60 | 120 | 180 | 240 | 300 | 360 | 420 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Misses in the last 10 s | 18% | 6.3% | 5.0% | 2.2% | 0.79% | 0.53% | 0.44% | 0.42% |
| Cache in use | 1% | 6% | 11% | 24% | 60% | 83% | 96% | 100% |

## Commands of the simulation

`roost bench-cache` replays a [workload](../../docs/workloads.md) on a [simulated fleet](../../docs/simulation.md), and prints the miss ratio beside the lowest possible one. [The journal](cache-policy.md) has results.

```sh
bin/roost bench-cache --scale rack --cache 210MiB --warm-up 150 --duration 150
bin/roost bench-cache --scale full --cache 3250MiB --sampled-readers 6 --warm-up 0 --duration 600
```
