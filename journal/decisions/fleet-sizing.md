# The restart of 200 readers, the fewest readers and their bill

**Problem.** The simulation had never been compared with the real runs, its restart of 200 readers failed checks for 21 s against a target of 10, and the documented bill rested on assumed prices.
Each figure here is from one deterministic run of `roost bench-cache`, built on 6f2a82e1 with the change of d612da73 and temporary counters for each second.

## Against the real runs

| Run | Simulated | Real | Verdict |
| --- | --- | --- | --- |
| `rack`, restart of all, before d612da73: last failure, s | 15 from the start of the processes | 7-11 from the last port | Agrees roughly: the first real readers start some seconds before the last |
| There, misses under 1%, s | 20-30 | 19 | Agrees |
| `peak-local`, misses between campaign starts | 0.04% | 0.12-0.14% | Too low |
| There, a zone is killed: failed checks, and misses | 0, 1.2% | 0-5, 5.7-9.2% | Too low. A real miss that a disk answers caches no page. |
| There, the cold start fails | Nothing, on an unlimited store | 8-10% in 30 s | Not modelled |
| `peak`, a zone is paused; a restart of all | Not run: it would take hours | 25% and 75% fail | Not modelled |
| 200 readers after the loss of a zone, misses | The bound is 0.63% | 1.12% (0.3.0) | Only the bound was computed |

The runs were `--scale rack --cache 210MiB --warm-up 40 --duration 40 --restart --store-reads 2400 --seed 6617` and `--scale peak-local --cache 170MiB --store-reads 1000000 --warm-up 50 --duration 20 --kill 3 --seed 8841`.

So the simulation predicts failures that the store's request rate causes. **It has no CPU**, and so no compiler, collector, stalled event loop or latency, and those caused every collapse at the peak scales.
It has no disks either, and it does not count the failures of a run's last 5 s.

## The restart

**The earlier 21 s were no sound figure.** With 6 real caches, the other 194 give every page away in a first start, and none in a restart until they are ready. With all 200 real, a run takes over 35 minutes on a busy core, with a heap limit of 22 GiB:
`--scale full --cache 3250MiB --sampled-readers 200 --warm-up 30 --duration 30 --restart --seed 9301`. Its warm-up is the first start.

| Second | 0 | 1 | 2 | 4 | 6 | 8 | 10 | 15 | 20 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| First start: failed checks of 300,000 | 106 | 423 | 373 | 83 | 8 | 1 | 0 | 0 | 0 |
| Its misses, % | 32 | 6.4 | 5.8 | 4.7 | 5.2 | 4.4 | 3.8 | 3.1 | 2.7 |
| Restart: failed checks | 225,000 | 79,700 | 42,600 | 26,300 | 19,000 | 15,900 | 11,600 | | |
| Its misses, % | 73 | 85 | 44 | 28 | 20 | 16 | 14 | 10 | |

**The first start meets the 10 s, and the restart does not.** The run reached its time limit in the restart's second 18, so its failures are known only up to second 13: 517,000 in all,
and 6,500, 3,600 and 2,600 in the last three seconds. The fleet was recovering, but neither its last failure nor its time to 1% of misses was seen.

**One cause was found.** The store's queue starts reads by their expected hits, but a directory, or a small object read whole, always had those of one cold miss.
In a trace of nine readers, segments of 2 kB with 40 checks/s missed for 10 s, and a new version of a global segment for 3 s.

| Change | Failed checks after the first second; last failure, s | Outcome |
| --- | --- | --- |
| None | 13,700; 16.9 | |
| The read has the hits of the segment's rate (d612da73) | 2,550; 16.9 | Kept. Misses in the first 10 s fell from 18% to 9%. The real `rack` still fails until 8-12 s. |
| And a refused read is repeated with the hits of its waiters (f06e174c) | 2,340; 16.2 | Removed. Of 200 readers' checks, 219,000 failed in seconds 1-6 with it and 232,000 without. The table above includes it. |
| The rate includes campaigns in id order | 22% of the checks failed instead of 17%, on 24 readers with full-size segments | Not committed. That scale is no fair model, so this is inconclusive. |

Those runs are `--scale rack --readers 9 --segments 15000 --rate 13500 --cache 210MiB --warm-up 25 --duration 22 --restart --store-reads 900 --seed 1`.
The unit test, and not the simulation, showed that `StorePageSource` dropped the new field: the simulation has its own page source.

What remains:

- **At `rack` the tail is demand.** Cold misses take all of the store's requests until the last failure, a fifth of them for directories. Reading objects of up to 2 MiB whole would save those.
- **At 200 readers, campaigns' segments still wait 5 s and more for their first read,** even those of 13 kB. Untested guess: `listDirectorySources` chooses the loader by the object's first key, so one reader loads the directories of all segments that are placed by range. Local segments already spread theirs by name.
- **The repeated reads of global segments are not fixed.** At `rack` such a segment is one block of 2 MB, so five times means about five GETs. A trace shows one source: a loader's prefetch bridges the pages that misses have just read, which gave 1.4 times.
  The simulation cannot explain more, because its loaders share only identical ranges. With 200 readers it reads them once in a first start, and 2.2-2.5 times in a restart.

## The fewest readers

The load is `full`: 300,000 checks/s on 2,454 GiB, with 20,000 GET/s. A fleet carries it if no check fails when a third of its readers are killed, and the survivors use at most half of their cores.
`peak-local` survived a zone's loss at about two thirds of its cores, and `peak` collapsed at three quarters.

The runs are `--scale full --sampled-readers 6 --warm-up 100 --seed 9311 --readers N --kill N/3`, with `--cache 3250MiB`. For disks, `--cache 2750MiB --store-reads 1000000` makes each miss stand for a disk read.
The rates are young after 100 s, so the misses are up to twice the bound. With 6 real caches, a takeover is too cheap.

| Readers | Misses before the kill, in its first second, and after 14 s | GET/s in that second | Failed | Lowest possible misses of the survivors |
| --- | --- | ---: | ---: | ---: |
| 72 | 2.3%, 4.9%, 2.5% | 19,300 | 0 | 1.46% |
| 36 | 2.3%, 5.2%, 2.9% | The limit, for 5 s | 0 | 2.20% |
| 15 with disks | 3.4%, 10.9%, 4.2% | | | Over 3% |

**Without disks the store decides: about 36.** Fewer were not run, but these already leave it no slack. Their p99 is the store's latency even before the fault.
Even an ideal cache needs 80 survivors for 1% of misses, and the real 200 readers missed 1.12% without a zone.

**With disks the CPU decides: 15.** A check costs a reader 44 µs ([`local`](../../docs/benchmarks.md#one-machine)), and a lone disk read 113 ([measured](disk-blocks.md#a-miss)). I take the busiest survivor at 1.15 times the mean; 1.11-1.14 was simulated.

| Cores of the busiest survivor, of 4 | 12 readers | 15 | 21 |
| --- | ---: | ---: | ---: |
| 11% misses | 2.4 | 1.9 | 1.4 |
| 20%, since the simulation was too low with disks | 2.9 | 2.3 | 1.6 |
| The 83 µs a check of `peak-local` at 973fdd3f | 3.6 | 2.9 | 2.0 |

So 15 have no slack beyond that rule, and 21 meet it under each assumption. Each of the 15 needs `--disk-limit 366GiB`, and up to 6,000 reads/s after the loss. No real fleet has run in either size.

## The bill

On-demand prices in us-east-1, for 720 hours. AWS's own pages were not reachable, so all are second-hand.

| Price | Source | Date |
| --- | --- | --- |
| m7a.large (2 cores) $0.11592 and c7a.xlarge (4 cores) $0.20528 an hour | `zz_generated.pricing_aws.go` in aws/karpenter-provider-aws, commit 265ee0ba | Generated 2026-02-09 |
| S3: $0.023 a GB, $0.0004 for 1,000 GETs, $0.005 for 1,000 PUTs or LISTs. gp3: $0.08 a GB. | A public repository's notes, which quote the AWS Price List API | Read there on 2026-11-21 |
| gp3: $0.005 for each provisioned IOPS | A public repository's test data | Undated |
| $0.01 a GB each way between zones, and nothing to or from S3 | usage.ai/blogs/aws/networking-cost/data-transfer-costs | 2026-06-02 |

| $ a month; \* marks an assumed quantity | 200 readers | 36 | 15 with disks |
| --- | ---: | ---: | ---: |
| Readers, of 2, 2 and 4 cores | 16,692 | 3,005 | 2,217 |
| Disks of 400 GiB with 6,000 extra IOPS | | | 930 |
| Misses: 1,200 GET/s as measured, 7,760 as simulated, and none | 1,244 | 8,046 | 0 |
| Catalog polls, 5 GET/s a reader | 1,037 | 187 | 78 |
| Reports across zones: 2/3 × 2.5 a second for each reader × 20 kB\* | 322 | 58 | 24 |
| Checks across zones: 14% × 300 bytes\* | 608 | 608 | 608 |
| Copies across zones: 600 × 63 MiB an hour × 2\* | 1,064 | 1,064 | 1,064 |
| Two writers of 4 cores | 296 | 296 | 296 |
| Storage of 2,473 GiB; 70\* other GET/s; 24,600\* writes and listings an hour | 219 | 219 | 219 |
| **Total** | **21,482** | **13,483** | **5,436** |

Large cold counts are left out. One a second once raised 200 readers' requests to [$8,100 a month](single-owner-runs.md#200-readers).
