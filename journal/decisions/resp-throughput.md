# GETBIT per server core

The targets are 1x Valkey's rate at pipeline depth 1, 2x at 16 and 4x at 128. At 1c746cb,
`roost-bench/scripts/compare_valkey.py` gave 0.89, 1.62 and 3.16. At eeea065 it gives 1.02, 1.90 and 4.06, so depth 16
is still missed ([all figures](../../docs/benchmarks.md)). Everything here ran on a shared 32-core AMD EPYC VM, where the
rate of identical code varies by 50% within a minute. The script therefore now alternates eight times in each run.

## Roofline

| Term | Cost | Source |
| --- | ---: | --- |
| One `recv` and one `send` on loopback, and waking the client | 10-11 µs a pipeline | Kernel share of both servers at depth 1 |
| One random byte of 256 MiB on huge pages, overlapped | 19 ns a check | A C loop |

That is about 10.5, 11 and 13 µs a pipeline at the three depths. Valkey takes 12, 33 and 176 µs, so the ceilings are near
1.15x, 3x and 13x. Roost takes 12.4, 16.6 and 35 µs.

## Profiles

`perf record` on the reader, as shares of its CPU time:

| | Depth 128, before | Depth 16, before | Depth 16, after | Depth 1, after |
| --- | ---: | ---: | ---: | ---: |
| Kernel, on the event loop | 30% | 56% | 65% | 79% |
| Parsing, dispatch and expression look-up | 37% | 13% | 4% | 1% |
| Cache probes | 17% | 12% | 12% | 2% |
| The collector's control thread, idle | 3% | 2% | 0.3% | |
| Virtual threads, which had only the catalog to poll | 2% or more | 2% or more | 4% | 4% |

## Each change by itself

One change at a time was removed from eeea065. The five builds and Valkey ran in rotation, in eight slices of 0.3-0.7 s
each. Ratios to Valkey:

| Build | Depth 1 | 16 | 128 |
| --- | ---: | ---: | ---: |
| Complete | 1.00 | 1.89 | 4.39 |
| Probing one id at a time, without overlap (f3f93b4, 6b41eb2) | 0.84 | 1.34 | 2.15 |
| The cache on small pages | 0.90 | 1.82 | 3.50 |
| Only the general RESP parser (2aea3a7) | 0.92 | 1.76 | 3.25 |
| Each connection answered alone (79ce394, 21a798a) | 0.88 | 1.86 | 3.56 |

Differences under about 10% are noise: the parser cannot explain 8% at depth 1. The original measurements of the
first two changes were lost.

- **The parser.** `CheckCommand` compares a command's header as two words and converts the id without a branch on its
  length. A key equal to the previous one skips the expression cache. Anything unusual goes to the general parser, and a
  test compares the two on every single-byte change of 60 commands.
- **Answering connections together.** At depth 1 a check waited alone for its DRAM accesses. `FlushBatch` reads up to 32
  connections first, and the probes fell from 5.1% to 1.5% of the profile. A reply can wait for those 31 other
  connections. A client that closes its output with its last request needs an explicit flush.
- **The collector's control thread** slept 730 times a second. With a minimum interval of 10 ms its share fell from 2.4%
  to 0.3%, and the ratios went from 0.85 to 0.88 at depth 1 and from 1.67 to 1.76 at depth 16.

## What did not help

| Attempt | Result |
| --- | --- |
| Only delaying the `send` calls to the end of a round, to wake each client once | A wrong guess: waking stayed at 12% of the profile. 0.90 against 0.91 at depth 1, and 2.05 against 2.26 at depth 16. It stayed as the basis of shared probes. |
| Huge pages for the Java heap | 5.07 against 5.36 at depth 128, and 1.72 against 1.76 at depth 16 |
| Batches of 64 connections | 1.03 against 0.93 at depth 1, and 1.76 against 1.93 at depth 16 |
| The same, newest connection first | 0.95 and 1.84 |
| Pinning each server to one core | 0.81 against 0.90 at depth 1, and 1.82 against 2.05 at depth 16 |

## What remains

Depth 16 needs 0.9 µs less a pipeline. Two untried changes could each supply most of that:

- The catalog poll goes through the AWS SDK, which runs too rarely to be compiled soon. Sending it like a ranged GET
  would save up to 4%.
- A probe costs about 130 ns in the profile at depth 16, against 19 ns in the C loop. It also reads a page table and a
  page record, and counts a hit there. A flat array of page addresses would remove one dependent miss.

io_uring was not tried. Most of the kernel's time is TCP and the wake-up, which it would not remove.

## The tables before 0.6.0's last runs

`bin/roost bench valkey --rounds 2 --duration 2` needs `valkey-server` and 8 GiB. It checks three cached operands, in batches of 1,000 (`BITFIELD_RO` on Valkey) or with 2,000 single checks in flight.
The figures are the servers' CPU time in ns per id on 32 idle cores, and its ratio to Valkey's: medians of three runs, which differed by up to 14%.
The targets are a tenth of Valkey's, 33 ns in id order, and for HTTP and RESP 1.5 times the native protocol's.

| | Batches, shuffled | Batches, in id order | Single checks |
| --- | ---: | ---: | ---: |
| Valkey | 1,839 | 1,028 | 3,026 |
| One reader, native | **199 (0.11x)** | **45** (0.04x) | 471 (0.15x) |
| One reader, HTTP | 189 (0.11x) | **88** (0.09x) | |
| One reader, RESP | 191 (0.10x) | **95** (0.09x) | |
| Three readers, native | 231 (0.12x) | 57 (0.06x) | |
| Three readers, HTTP, forwarded | 603 (0.33x) | 163 (0.16x) | |
| Three readers, RESP, forwarded | 630 (0.35x) | 184 (0.18x) | |

Two [later runs](merged-checks.md) of single checks took 224-274 ns, at **6.7-6.9 times** Valkey's rate against a target of ten.

`roost-bench/scripts/compare_valkey.py` sends `GETBIT` on one 256 MiB bitmap to Roost and Valkey 9.1, over 48 connections. Nine runs of an earlier cache on 8 busy cores, in rates per CPU second:

| Pipeline depth | Roost, thousand/s | Valkey, thousand/s | Target | Median ratio (range) | Runs at the target |
| ---: | ---: | ---: | ---: | --- | ---: |
| 1 | 80-89 | 76-86 | 1 | 1.02 (0.98-1.10) | 7 of 9 |
| 16 | 908-1,018 | 493-520 | 2 | **1.90 (1.81-2.01)** | 1 of 9 |
| 128 | 2,772-3,920 | 705-825 | 4 | 4.06 (3.73-4.94) | 6 of 9 |
