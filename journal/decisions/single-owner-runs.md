# Runs with one owner per partition

These measurements predate the [planner](placement.md#an-assignment-instead-of-a-formula).

## Checks

`local` scale: 8 readers of 512 MiB, 100,000 checks/s, 20-80 ms of store latency. The readers, store and driver share
one otherwise idle 32-core AMD EPYC VM (Linux 6.18, Temurin 25). Each run starts cold, warms up for 120 s and measures
180 s. Nothing was tuned to these seeds. No answer was wrong or stale in any run.

```sh
bin/roost bench --scale local --data-directory DIR --seed N    # 31, 32 and 33, alternating between the commits
```

| `send` through the Java client | Target | b7402b9 | `baseline` (61f1968) |
| --- | --- | --- | --- |
| p50, ms | 0.3 | 0.21, 0.21, 0.21 | 0.28, 0.27, 0.28 |
| p99, ms | 2 | **1.56, 1.41, 1.66** | 2.27, 2.10, 2.69 |
| p99.9, ms | | 67, 67, 66 | 73, 75, 72 |
| p99 of the worst 10 s, ms | 5 | 2.5, 1.9, 2.4 | 17.9, 21.2, 5.02 |
| Within 5 ms, % | | 99.60, 99.60, 99.62 | 99.35, 99.37, 99.41 |
| Misses, % | | 0.384, 0.394, 0.373 | 0.590, 0.588, 0.516 |
| Lowest possible for that cache, % | | 0.341, 0.345, 0.335 | 0.296, 0.301, 0.293 |
| Misses over the lowest possible | 1.25 | 1.13, 1.14, 1.11 | 1.99, 1.95, 1.76 |
| Store requests per 1,000 checks | | 4.6, 4.8, 4.6 | 6.0, 5.9, 5.5 |
| Store kB per 1,000 checks | | 283, 297, 288 | 344, 365, 335 |
| Reader CPU per check, µs | | 46, 46, 47 | 49, 47, 49 |
| Cache of each reader, MiB | | 198 | 212 |
| Peak RSS, MiB | 512 | 493, 494, 491 | 499, 495, over the limit |
| Failed checks after the warm-up | 0 | 0, 0, 0 | 0, 0, 0 |
| Failed checks in the cold start | | 688, 633, 536 | 351,316, 215,690, 328,682 |

- Since a4141d1 a reader of 512 MiB has 184 MiB of cache, to leave a margin below its limit. Only runs F and G
  [below](#publishes-and-failures-under-load) have that size.
- The third `baseline` run is invalid, because a reader passed its memory limit.
- Latency includes the driver's scheduling lag: 0.02 ms at the median, and 0.07 ms in `baseline`. That is most of the
  difference in p50.
- On the same seeds and cache, a simulated partitioned LRU misses 1.83-1.91% (4.7-5.0 times as much; target 2), and an
  LRU per reader makes 417-432 GETs per 1,000 checks (87-93 times as many; target 20).
- The tail needs idle cores. With 16 cores for all processes, p99 was 2.2-2.4 ms in runs of 20 s. When the VM's host was
  busy, undisturbed 10 s windows had 1.5-10.7 ms.

Other traffic, one run each:

| Options | Commit | Target | p50, ms | p99, ms | Misses | Lowest possible |
| --- | --- | --- | ---: | ---: | ---: | ---: |
| `--client http --rate 40000 --seed 24` | 1c746cb | p99 5 ms | 0.46 | 3.3 | 0.451% | 0.357% |
| `--workload burst --seed 23` | 1c746cb | p99 5 ms, no failure | 0.17 | 1.23 | 0.395% | 0.335% |

HTTP costs 174 µs of reader CPU per check, and its worst 10 s had a p99 of 8.1 ms. In `burst` no check failed after the
warm-up, the minute at 300,000 checks/s had a p99 of 1.37 ms, and each of 330 publishes was acknowledged within 0.39 s
of the end of its upload (target 10 s).

These runs had 8 cores of a shared VM, so only their miss ratios are representative. The variants used `--seed 25`.

| Options | Commit | Misses | Lowest possible | Target |
| --- | --- | ---: | ---: | ---: |
| `--workload flat --seed 28` | cd17ca6 | 2.51% | 2.39% | 2.98% |
| `--variant low-ids --rate 40000` | edd1365 | 0.138% | 0.081% | 0.30% |
| `--variant narrow-range --rate 40000` | 1c746cb | 0.152% | 0.044% | 0.25% |
| `--variant hot-ids --rate 40000` | 1c746cb | 0.427% | 0.339% | 0.62% |
| `--variant drifting --rate 40000` | 1c746cb | 0.468% | 0.265% | 0.53% |
| `--variant largest-hottest --rate 15000` | edd1365 | 13.2% | 12.1% | 15.4% |

Above 1% of misses p99 is the store's latency: 61 ms on `flat` and 94 ms on `largest-hottest`.

## Publishes and failures under load

![Check latency in each second, through publishes, a killed reader and a paused reader](latency.svg)

The plot shows run C. Each run adds its options to the `send` command above, on the same 32-core VM. During C and D the
VM's host was busy: its cores waited 101 s in each run, against 4-11 s in the others.

| Run | Commit | Options |
| --- | --- | --- |
| A | 1c746cb | `--seed 21 --duration 330 --scenario kill@170+40 --scenario pause@260+40 --scenario rolling-restart@350` |
| B | 1c746cb | `--seed 22 --scenario republish@140 --scenario cold-counts@230+60` |
| C | cd17ca6 | `--seed 26 --scenario republish@135 --scenario kill@165+40 --scenario pause@225+40` |
| D | cd17ca6 | `--seed 27 --warm-up 100 --duration 230 --scenario pause@110+40 --scenario kill@165+40 --scenario rolling-restart@230` |
| E | b7402b9 | The three runs above, which continued with `--duration 193 --scenario pause@302+10` |

| Event | Figure | Target | Measured | Runs |
| --- | --- | --- | --- | --- |
| Republishing 2 billion ids | Bytes read over its size | 1.2 | 1.01, 1.01, no throttling | B |
| | p99 of the next 10 s, ms | 5 | 1.7, 1.4; 2.5, **7.1**; 2.0, 1.8, 1.8 | B; C; E |
| One reader killed | Slowest check, ms | 300 | 216, 174, 260 | A, C, D |
| | Misses over the lowest possible for 7 readers, 15-40 s later | 1.25 | 1.13, 1.07, 1.09 | A, C, D |
| One reader paused | Slowest check, ms | 300 | 244, 250, **508**; 270, 249, 247 | A, C, D; E |
| | Misses, as for a kill | 1.25 | 1.20, 1.08, 1.10 | A, C, D |
| Rolling restart | Checks within 5 ms | 98% | 99.4%, 99.1% | A, D |
| Four cold counts, always running | Misses before and during | +0.1 points | 0.391%, 0.397% | B |
| | p99, ms | 5 | 1.7 | B |
| Cold start | Misses at 60-70 s over their steady value | 2 | 1.03, 1.03, 1.11 | E |

- No check failed in any of these events, except in the cold start.
- The two bold figures miss their targets. Both were measured on the busy host, and the 7.1 ms also followed a
  reader's return by 8 s.
- A lost reader's pages must be read again, so the 10 s around a kill or pause have a p99 of 10-42 ms.
- The cold counts took 0.59 s at the median and drove the store into throttling.
- When the whole fleet starts cold under the full rate, 500-700 of the checks of the first 4 s fail (E; up to 20,000 at
  1c746cb), and p99 stays above 5 ms for 15-20 s. The JVMs are still compiling, and the store is at its request limit.
  With 16 cores 40,000-390,000 checks failed. Raise the rate gradually, or restart readers one at a time.

Two runs at a4141d1 shared their machine with a fault test or a build. No check failed after their warm-up.

| Run | Cores | Options | Measured |
| --- | ---: | --- | --- |
| F | 20 | `--seed 41 --duration 270 --scenario pause@302+15 --scenario kill@335+15 --scenario pause@375+10` | Before the faults: 0.42-0.58% misses and a p99 of 1.1-4.0 ms per 10 s. Slowest check: **322**, 212 and 183 ms. Versions that lived through the faults were read 1.3-2.1 times. |
| G | 16 | `--seed 42 --warm-up 80 --duration 70 --scenario republish@90` | p50 0.22 ms, p99 1.49 ms, peak RSS 478 MiB. Two republishes each read 1.01x, with a p99 of 3.2 and 2.6 ms. Misses 0.461%, 1.24 times the lowest possible. |

## 200 readers

`full` scale, unshrunk: 2.4 TiB on 116 store shards of 1-4 cores, 200 readers of 4 GiB on 34 machines of 8 cores, and 18
check drivers of 3-4 cores. All are AMD EPYC VMs whose traffic passes through user-space tunnels on their own cores.
Speeds differ between the machines, and two reader machines lost over 40% of their time to steal. Each figure is from one
run, of commit `43e599b` plus the change in `4c882cb`. [Separate machines](../../docs/workloads.md#separate-machines) has the
set-up. The readers first received 120,000 checks/s for 50 s.

```sh
roost bench drive --scale full --shards 18 --warm-up 180 --duration 690 --offset 1450 ...  # each driver
#   the publishing driver adds --scenario cold-count@245, and likewise at 365, 485, 605 and 725
roost bench report ./*.json.gz --duration 600
```

**The fleet carried 300,000 checks/s with no wrong or stale answer, but missed the latency target.** This network cannot
show a p99 of 5 ms at any rate: a bare 32-byte round trip takes p50 3.1 ms and p99 9.1 ms with idle readers.

| `send`, 300,000 checks/s for 10 minutes | Target | Measured |
| --- | --- | --- |
| Checks | All verified | 180.0 million: none wrong or stale, 3,437 failed (0.002%) |
| Latency | p99 5 ms | **Missed.** p50 11.1 ms, p99 545 ms, p99.9 1.7 s. p99 of a 10 s window: 92-1,458 ms. |
| Bare round trip under that load | | p50 8.3 ms, p99 280 ms |
| Within 5 ms, and within the store's minimum of 20 ms | | Checks 15% and 75%; bare round trips 24% and 86% |
| Time inside a reader, waits for peers and the store included | | 78% within 0.1 ms, 85% within 5 ms, 95% within 20 ms; p99 between 100 and 300 ms |
| Misses per check | Lowest possible 0.337% | 0.633%, and 0.46% in the last minute |
| Store | At most 20,000 GET/s | 7,749 requests/s, or $8,105 a month; the busiest second had 13,863 GETs |
| Reader CPU | | 0.34 cores each, 229 µs per check |
| Peak RSS | 4,096 MiB | 4,037 MiB |
| Measured by the host, median of all 169 machines, three samples | | CPU 37-52%; memory 93-99%, page cache included |

The roofline of p99 is the network's: with under 1% of misses it would be about two round trips, because there are 0.23 peer
requests per check. The measured p99 is twice the bare round trip's.

| Other traffic | Options | p50 | p99 | Bare round trip, p99 | Failed | Misses |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `send` at 30,000/s without publishes or counts | `--rate 30000 --warm-up 20 --duration 25` | 2.8 ms | 20.4 ms | 9.0 ms | 0 | |
| `flat`, 60,000/s | `--workload flat --warm-up 30 --duration 60` | 3.0 ms | 143 ms | 28 ms | 0.013% | About 7.5% |
| `burst`, its minute at 900,000/s | `--workload burst --warm-up 15 --duration 130` | | Failed | Over 1 s | 13% | 6.2% |

`burst` saturated the machines, and some readers dropped half of the fleet from their member lists. Misses were below 1%
again 25 s after it. Only `flat` ran with the store's total limit, which throttled about 2,200 requests/s; the other runs
had only the limit per prefix, and `burst` exceeded the total. The misses and throttling of `flat` are extrapolated from 152
readers, and its publishes and counts were not verified.

| Event | Target | Measured |
| --- | --- | --- |
| Republishing `eu-residents` or `high-value` during `send` | Reads 1.2x its bytes | **Missed.** 1.3-7.3x over a version's life of up to 3 minutes, which includes a count every second and reads that bypass slow readers. `opted-out`, which no count reads: 4.2-23x. |
| The same without counts (small set-up) | 1.2x | 1.10-1.12x, of which 0.10x is each reader's copy of the directory. `opted-out`: 1.16x and 1.40x. |
| Throttling and visibility of those publishes | None; 2 s | None throttled. No stale answer in 28,732 probes at 2 s; 268 more got no answer, the lost readers' included. Small set-up: 9,000 of 9,000 fresh. |
| 20 readers go silent and lose power during `send` | No check fails or is wrong | None of 24 million in 80 s. p99 per 10 s: 98 ms before, then 1,057, 602, 107 and 82 ms. |
| Cold count of three segments of 2 billion ids during `send` | 1 s | **Missed.** Median 2.0 s, slowest 2.3 s, of 5. The store's latency alone needs 0.17 s. |
| All store machines lose power, twice (small set-up) | No acknowledged publish is lost | 791 of 791 intact |

The small set-up is commit `cd17ca6` with 200 readers of 1 GiB on 8 machines and 4 store shards:

```sh
roost bench drive --scale full --segments 60 --median-cardinality 1000000 --rate 15000 --campaigns 14 \
  --warm-up 30 --duration 90 --counts-per-hour 0 --publishes-per-hour 1800 ...
bin/check-durability.py --writer WRITER... --reader READER... --duration 60 --seed 1
```

![Check latency through global publishes, cold counts and the loss of 20 readers](latency-200-readers.svg)

A cold start fails checks on these machines: at 120,000 checks/s, half of them in the first 10 s, and none after 20 s
(one driver's figures). Raise the traffic of a new fleet gradually.

## Miss ratios in simulation

The real policy code in virtual time, so the figures do not depend on the machine. The policy was not
tuned to these seeds.

```sh
bin/roost bench-cache --scale local --cache 210MiB --seed 11 --data-seed 12 --baselines [--workload W] [--variant V]
bin/roost bench-cache --scale full --cache 3450MiB --seed 11 --data-seed 12 --warm-up 300
```

| Checks that miss | Lowest possible | Roost | Partitioned LRU | LRU per reader |
| --- | ---: | ---: | ---: | ---: |
| `send` | 0.287% | 0.318% | 1.65% | 32.5% |
| `flat` | 2.14% | 2.21% | 9.91% | 51.7% |
| `send`, `low-ids` | 0.077% | 0.091% | | |
| `send`, `narrow-range` | 0.036% | 0.091% | | |
| `send`, `hot-ids` | 0.277% | 0.319% | | |
| `send`, `drifting` | 0.245% | 0.377% | | |
| `send`, `largest-hottest` | 12.0% | 13.9% | | |
| `send` at `full` scale | 0.345% | 0.555% | | |

On `send`, Roost makes 3.8 GETs per 1,000 checks, prefetch included; the partitioned LRU makes 16.5
and the LRU per reader 398. `largest-hottest` needs 15,700 GET/s at 100,000 checks/s. The simulator
does not throttle the reads of checks, but a store limited to 5,500 GET/s could not serve that rate.
