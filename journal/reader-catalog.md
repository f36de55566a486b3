# The reader's catalog table

## Problem

One poll proves every segment fresh only if the reader holds the whole catalog. A 512 MiB reader then had
an 80 MiB heap, and the target is a million segments.

## Options measured

One million entries inserted in name order, then random look-ups among 40,000 of them, by a throwaway
program (Serial GC, compact headers, 32 shared cores at load average 67-100). Runs alternated.

| Table | Names | Heap | Insert all | Look-up |
| --- | --- | ---: | --- | --- |
| Fixed 52-byte fields in 2 KiB blocks (`0ff571f`) | `audience-000123456` | 74.7 MB | 1.37, 1.02, 1.11 s | 446, 871, 1,151 ns |
| Front-coded names, varint fields (`01cad38`) | the same | 29.3 MB | 1.37, 1.50, 1.82 s | 1,067, 832, 1,301 ns |
| Fixed | random UUIDs | 95.6 MB | 1.59 s | 926 ns |
| Front-coded | the same | 63.5 MB | 2.22 s | 1,649 ns |

The first guess was that fixed-width rows were compact enough. They ran at 4 GiB, but are larger than
the old generation of a 512 MiB reader. The compressed table won: a look-up happens only when an
expression is first seen or after a publish, because prepared expressions keep their resolution and
validate it with one generation counter.

The first table also had no budget, so a large catalog would have ended in `OutOfMemoryError`. Now
segments beyond 35% of the heap resolve through pointer reads.

## Whole processes

`bin/roost bench-catalog`, 20-80 ms store latency, one run each at load average 40-165:

| Table | Options | Ready after launch | Segments loaded | Idle requests/s per reader |
| --- | --- | ---: | ---: | ---: |
| Fixed | (default: 4 GiB) | 4.5 s | 1,000,000 | 2.90 |
| Fixed | `--segments 40000 --readers 8 --memory-limit 512MiB` | 8.5 s | 40,000 | 2.88 |
| Front-coded | `--memory-limit 1GiB` | 5.9 s | 1,000,000 | 2.85 |
| Front-coded | `--memory-limit 512MiB` | 5.9 s | 876,631 | 2.90 |

The deferred version switch is covered by tests, but its own gain has not been measured.
