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

## Exact rules in 0.6.0

### Scales

The driver publishes, unless `--writers` starts writers. With `--server-launcher`, that build's writers load the data,
which is far slower, and publish. The store and the Java client stay those of this build.

### Data

The global segments `high-value`, `eu-residents` and `opted-out` hold 76%, 38% and 1.9% of the ids. The other cardinalities are
log-normal, with sigma 3.2. 70% of the segments are spread evenly, 20% are clustered, and 10% are runs of 1,000 to 1,000,000 ids.

With `--tenants`, Zipf 1.0 divides the ids and the segments. A tenant's segments lie in its own id range, with sigma 2, and a
quarter are suppression lists.

A segment is a pure function of `--data-seed`, so the oracle holds no data and shares no set logic with the product. Each
version adds 8 ids, removes 8, or does both. One dataset serves every traffic `--seed`.

### Traffic

| `--workload` | Checks |
| --- | --- |
| `send` | 60% belong to campaigns. 20% test a uniform id against a global segment. 20% test another segment, Zipf 1.0, with a member half of the time. |
| `flat` | Only the last kind, with Zipf 0.6, at a fifth of the rate |
| `burst` | `send` with 3x the checks and 300 more publishes for one minute |
| `tenants` | See below. It is the default for data with tenants. |

A campaign of `send` checks `audience AND eu-residents EXCLUDING opted-out` for members of an audience of 1-50 million ids, for
two minutes. 8 run at once (`rack` and `full`: 200), and three in four go in id order. There are 600 publishes an hour,
and one a minute replaces a global segment. `--variant` changes the skew.

Every workload counts `high-value AND eu-residents EXCLUDING X` every 10 s (`rack`, `full` and `peak`: every second).

### Tenants

- A check is a union of audiences, less suppression lists and `opted-out`: 8 operands on average, and up to 32. Tenants, their
  standing expressions and their operands are chosen by Zipf 1.0.
- 40% of the ids are single checks of standing expressions. Nine in ten are recent: on average 2% from the newest id.
- 60% belong to 12 campaigns (`peak`: 64): 50% in batches of 100-1,000 and 10% singly. Half of the campaigns go in id order.
  Every minute half of them are replaced at once, a third on audiences that got a new version 2-6 s earlier.
- 20 versions land each second (`peak`: 100). A tenth go to operands of the checks, as additions, removals and replacements.
  The rest replace a uniform segment. Loads of one segment wait for each other.

| Seconds after the warm-up | Phase |
| --- | --- |
| 20, 80, 140 and so on, for 10 | Campaign starts |
| 40-100 | Publish peak: 2.5 times the versions |
| 110-120, then 120-150 | A third of the checks, then the burst of twice the checks |

A `--duration` under 180 shortens the phases in proportion. Put faults after them.

### Scenarios

`--scenario KIND[:READERS][@START][+SECONDS]` adds a disturbance. READERS is a number, `zone` or `all`. START counts from the
start of the warm-up. The two restarts default to all readers and 0 s, and the other kinds to one reader and 30 s.

| Kind | Does |
| --- | --- |
| `kill`, `pause` | Sends SIGKILL or SIGSTOP, and restarts or resumes the readers after SECONDS |
| `stall` | Stops the readers for 80 of every 100 ms |
| `restart` | Sends SIGTERM, and starts the readers once all have exited and SECONDS have passed |
| `rolling-restart` | Restarts one reader at a time, and waits for `/readyz` and 5 s more |
| `republish`, `updates` | Replaces `high-value`, or changes `opted-out` every second |
| `cold-count`, `cold-counts` | Runs one count, or four at a time, of three large segments that no check uses |
| `cold-campaigns`, `warmed-campaigns` | Starts six shuffled campaigns on uncached audiences of 1-50 million ids, without or after `roost warm`, at half of the rate in all. It reports the share of their checks that took 20 ms or more, second by second. |
| `replaced-campaigns` | Replaces twelve audiences of the dataset, and then runs shuffled campaigns on them at twice the rate. Their checks count in the run's percentiles. |
| `scans` | Times cold, cached and pruned counts, a split, a union of 256 segments and three exports |
| `overload=PATTERN` | A second client runs 1, 2, 5 and 16 times the callers that saturate the readers, with `cached-checks`, `cold-checks`, `cached-batches`, `cold-batches` or `counts` |
| `side-traffic=PATTERN` | Adds `retries`, `random-batches`, `hot-ids` or `wide-expression`, or a campaign: `ascending`, `descending`, `strided`, `split-ranges`, `ordered-batches` or `shuffled-batches` |

The report compares each fault with the 20 s before it. After a restart it gives the last failed check and the time until misses
are under 1%, both from the last port's opening, and the reads of each global segment until 30 s after the fault.

### Method

- Readers start with empty caches. The defaults are 120 s of warm-up and 180 s measured.
- Arrivals are Poisson, and latency runs from the scheduled time, so it includes the driver's scheduling lag.
  There is one driver thread, with its own default clients, for each 100,000 calls/s.
- A check is one id: each id of a batch has the batch's latency. A failed check is infinitely slow (`inf`), and belongs to its scheduled second.
- The worst 10 seconds are searched in steps of one second, in the whole run and within each phase.
- The latency floor is an echo: a 32-byte round trip to a trivial server beside each reader. It runs at the calls' rate before
  the warm-up, and at 2% of that during the run. Ratios use the lower p99.
- Every answer is compared with the oracle on the versions that it names. From 2 s after an acknowledged publish, an older version
  is stale. Every reader is then probed for a changed id, or one reader for an unused segment of a tenant.
- Misses count operands, so a check can have several. "Store" in the table of phases counts the store reads that checks waited for.
- A run is `INVALID` after a wrong or stale answer, a failed publish, a count that fails on a warm fleet, a reader over its memory
  limit, or a server's exit. Otherwise it is `valid` if no check failed after the warm-up, or else `FAILED CHECKS`.

`--output-directory` receives the report, the logs, a plot, `timeline.csv` with a row for every second, and `run.json.gz` for `roost bench report`.

### Comparison with Valkey

`roost bench valkey` needs `valkey-server` and 8 GiB of memory. It checks the campaigns' expression on cached data, with an audience of
50 million ids, on Valkey and on one and three readers in turn. Six callers send batches of 1,000 ids, as three `BITFIELD_RO` for Valkey.
For single checks, 2,000 are in flight through one Java client, or as pipelined `GETBIT`s on two connections. It reports the servers' CPU time.

### Separate machines

Clocks should agree within a fraction of a second. Only a segment's publisher detects its stale answers. `peak` needs several: `--publishers N --publisher INDEX`. `--window` marks a fault that you
injected yourself. To follow a `send` run with another on the same readers, keep `--seed` and pass the elapsed seconds as `--offset`.
`--shrink N` divides the id space and all cardinalities, so divide the caches and disks too.
