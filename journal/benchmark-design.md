# The benchmark's data and driver

**Problem.** `local` scale is about 20 GiB, every one of 100,000 answers a second must be verified, and a
2-billion-id segment is republished during the run. A RoaringBitmap copy as the oracle would need about as much
heap as the data, and cannot work at `full` scale.

**Choice.** A segment is a pure function of a seed, with constant-time `contains` and selection by rank. Only this
design was built. The obvious alternative, `hash(id) < density`, was rejected on paper: it has no exact
cardinality, cannot sample the members of a sparse segment, and needs 2.6 billion hashes per segment.

- Sparse segments have one member per stratum. Dense ones take one hash per 64-bit word and rotate a table word
  with the required bit count.
- The price is that chunk cardinalities vary less than in independent random data.
- Each version inverts 16 ids of version 1, so any shard can verify any version without knowing the publishes.
  A product change that reuses unchanged pages between versions would gain more here than on real data.

Measured once each on a shared 32-core machine:

| Step | Result | Load average |
| --- | --- | ---: |
| Loading `local` (40,000 segments, store latency off) | 20,235 MiB in 92 s | 22 at the start |
| The slowest of 30 publishes in a run that replaced all three global segments | 1.47 s | 84-174 |

**An interpretation.** A campaign has about 900,000 checks for an audience of 1-50 million. It could check
consecutive members of part of the audience, or stride through all of it. It strides, which is the harder case for
read-ahead: up to 100 MB in two minutes.

**Probes.** Asking all 8 readers for all 16 changed ids could add 128 misses per publish, against about 3,000 from
the checks of the same 6 s at a 0.5% miss ratio. So each reader gets one id.

**Scheduling lag.** The driver parks between checks. Its lag was 0.10 ms at the median and 4.4 ms at p99, at a load
average of 84-174, and is part of every latency. Spinning was not tried. The driver's heap is pre-touched because the
load above spent 9 minutes of system time against 7 of user time, presumably on page faults of a growing ZGC heap.
That change's own gain was not measured.
