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

## Measuring the fleet's tail

**Problem.** Eight readers on one machine hid what 200 machines showed: second round trips, uneven load, and one slow
reader in every caller's tail. The report had no figure for any of them, and no floor to compare a p99 with.
Only the chosen designs below were built. The alternatives were rejected on paper.

**Round trips.** A flag in each reply would classify every check exactly, but it changes the protocol, and older
readers could not be measured. So the client reports its attempts to a listener, and a reader counts the checks that it
forwards. A check that is both hedged and forwarded is subtracted twice, which makes the shares lower bounds. Their
error is at most the hedges and retries, and for the zone share the forwarded checks. For readers without the new
counter, such as f3adcc0's, peer requests stand in for forwarded checks, and the bound is looser.

**The echo.** A process per echo server would add 24 JVMs to `rack`. On one machine the servers are threads of the
driver, each with its own socket and epoll loop. That omits the address-space switch, so the floor can only be too low.
They use the readers' Netty transport, and their CPU figure is the I/O thread's alone. The echo client has no timer per
request, which would raise the floor. The 2% rate under load still gives 7,200 samples per 10 s at `rack` scale.

**Warming the driver.** Checks of a tiny segment on the real readers would warm their JVMs too and flatter the cold
start. The driver instead runs its own clients, recorder and verifier against a stub reader. The gain was not measured.

**Faults.** Kills, pauses, stalls and both restarts are schedules of one step: stop a group together, and restore it at
a given time. A stall sends its signals through `sh`, whose start-up delays both edges of the 80 ms. The first
version started every fault on time. With 24 readers on 5 cores, a killed zone was still starting 33 s later, and a fleet
restart then stopped it and made the run invalid. A fault now waits for the earlier faults of its readers.

**Count verification** was already a parallel stream, but each intersection was counted inside `computeIfAbsent`, so
all threads waited for the one that every count shares. They now take counts from a queue and hold no lock, at the price
of counting that intersection once per thread. The gain was not measured.
