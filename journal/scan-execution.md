# Executing a billion-id scan in a small reader

## Problem

Three segments of 2 billion ids are 984 MB. A 512 MiB reader can lend scans 24 MiB of buffers. The
targets on 8 such readers are 0.5 s and 1,000 GETs cold, and 100 ms cached.

All times below come from a 32-core machine with a load average of 55-130 from other jobs. The
before and after figures are single runs, not alternated.

## Roofline

- **Cached.** Each reader copies and evaluates 123 MB. Two passes at 18 GB/s a core take 14 ms.
- **Cold, with unlimited buffers.** The slowest directory read (80 ms), then the slowest data read
  (80 ms, plus 13 ms for 1.1 MiB at 90 MB/s): 0.17 s.
- **Cold, with 24 MiB.** A read holds its buffer while it waits for its first byte, and buffers are
  released in key order. 123 MB is five windows of about 90 ms each, after the directories: 0.53 s.

## Results

`bin/roost bench-scan`, seeds 1 and 2:

| Operation | Time | GETs | Read |
| --- | --- | --- | --- |
| First three cold counts of fresh JVMs | 1.3-2.3 s | 864-877 | 988-991 MB |
| Cached count | 36-93 ms | 0 | 0 |
| 1,000 clustered ids AND 2 billion | 251, 284 ms | 19, 20 | 0.10, 0.13 MB; the 0.16 MB directory was cached |
| Cold union of 256 segments | 2.2, 1.6 s | 4,361, 2,897 | 401, 164 MB |
| Roaring export of 1.5 billion ids | 6.1, 4.5 s | 2,082, 1,906 | 1.1-1.2 GB |
| Text export of the same | 26.5, 25.1 s | 627, 616 | 0.6 GB |

The cold target is missed. With `--cache-limit 8MiB`, so that repeated counts stay 95% cold while the
JIT warms up, counts 7 to 14 took 0.70-0.85 s with the 24 MiB window and 0.52-0.64 s with the window
of a 4 GiB reader. Per count, one reader spent 382 ms of CPU on virtual threads (the S3 client and
checksums), 175 ms compiling and 22 ms on scan threads; the test store spent 708 ms. Evaluation is
not the limit.

Not tried: sending a GET before its buffer is reserved, so that the wait for the first byte costs no
memory. That removes the 0.53 s bound without taking memory from the cache.

## Changes and their own gains

| Change | Before | After |
| --- | --- | --- |
| Fail a count over after 800 ms of silence instead of a check's 50 ms, and share identical parts (one commit) | Cold counts read 1.7-4.3 GB; repeated ones up to 7.9 GB and were never served from the cache alone | 0.99 GB; 0 from the third count |
| Include stored page cardinalities when estimating what a small operand's exact keys save | `large EXCLUDING small` read all 16.8 MB of the test's object | Under 1% |
| Size the Java iterator's ranges for 512 KiB pages, with 24 in flight | 42 million ids/s | 219-343 million ids/s |

## Wrong guesses

- Failing over on silence looked free, because retries cannot change an answer. A reader that is
  descheduled for 50 ms lost its part's progress, and the replacement did not own the pages.
- The slow iterator was first put down to machine load. Its thread used only 4.7 s of CPU in 37 s.
  Readers capped pages at 512 KiB while the iterator aimed at 768 KiB, so every range needed a second
  request that nothing had started ahead of time.

## Rejected on paper

- **Key windows shared by all operands.** One page of a sparse operand spans many windows and would
  be fetched for each. Every operand has its own sequence of reads instead.
- **A lower OS priority for scan threads.** A starved thread delays safepoints and so the event
  loops. Scan threads yield every 0.2 ms instead. The effect on check latency is not measured.
