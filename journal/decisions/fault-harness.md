# Checking the promises on real processes

## Problem

The simulation (storage-simulation.md) has no sockets, caches, peers or memory. The promises also had to be checked on
real processes, by code written apart from the product, on a 32-core machine with a load average of 40-140.

## Design

- **Record first, check afterwards.** A version can be served before anyone knows which load won it. The checker takes
  the winners from the final history and compares them with what publishers were told. A query takes 36 bytes.
- **Contents are functions of a seed.** The oracle computes any 64 ids in constant time, so it stores no sets. Versions
  differ in about half of their ids; the benchmark's versions differ in too few to expose a mixed read.
- **No tolerances.** Each timing rule uses the end of the request's interval under which a violation is certain.
- **Most clients pass no last-seen version**, and the one that does runs half of the time. Otherwise it would force
  every reader to switch and hide a stale one.
- **Short runs speed up the store's clock** 20 times through libfaketime. The store's own clock setting resets when it
  is killed.

## The 30-minute run

`bin/roost fault-test --duration 30m --rate 45000 --seed 1`, on the commit that added the harness (before its rebase to
0697e39). It had neither the object listings nor the stronger faults described below.

| Figure | Value |
| --- | ---: |
| Checked queries | 72,807,447 |
| Answers compared with the oracle | 69,788,186 |
| Acknowledged publishes | 3,749 |
| Base versions with racing loads | 1,707 |
| Injections of each of the 40 faults | 12-35 |
| Largest delay from acknowledgement to visibility | 1,854 ms |
| Latest start of an answered query in an outage | 1,863 ms |
| Shortest time from replacement to `version_expired` | 612 s |
| Longest answered query | 778 s |
| Peak resident memory, of 512 MiB | 506 MiB |
| Refusals without a hint, of 1,547,889 | 0 |

**The run ended as FAILED, with one finding.** A paused writer drained and exited when it was resumed, 99 s in. Its log
shows the shutdown hook, and the trace has no drain at that time, so the signal came from outside the harness. The
likely [cause](#a-paused-writer-exited-again) was found later. No response violated a promise. The run was not repeated.

The memory margin is thin: the reader with a full cache came within 6 MiB of its limit.

## Planted bugs

Each was switched on alone in a scratch copy and run with `--duration 45s --rate 3000`, as CI does. The count is that of
the named promise's rules; several bugs broke other promises too. The simulation has 14 more.

| Promise | Bug | Violations |
| --- | --- | ---: |
| P1 | Acknowledge a pointer write that failed with anything but 412 | 12 |
| P2 | Swap the pointer while the upload is still in flight | **0**, then 551 |
| P3 | Write the pointer without a condition | 56 |
| P4 | Ask peers for a minimum version instead of an exact one | 82 |
| P5 | Skip the checksum of pages loaded for checks | **1**, then 18 |
| P6 | Delay a version switch by 2.3 s instead of 1.7 s | 152 |
| P7 | Ignore `@>=N` while a switch is delayed | 388 |
| P8 | Reuse a cached resolution for 2.6 s after the last poll | 1,541 |
| P9 | Omit `Retry-After` on 429 | 107 |
| P9 | Leak an off-heap copy of every fetch | 633 |
| P9 | Give the cache the 140 MiB reserved for the JVM (on together with the missing header) | **0** |
| P10 | Run retention from the object's age | 46 |

The P2 bug escaped at first: faults that hit all keys alike seldom delay only the upload. The harness now fails one step
of every publish at a time. The P5 bug nearly escaped, because one flipped bit in 4 KiB rarely changes a checked id.
Stored damage now covers 256 bytes in each 4 KiB, under extra cold batches.

The oversized cache still escapes the short run, which never fills a cache. It was not tried in a 30-minute run.

## Outages

`bin/roost fault-test --scenario outage --duration 2m`: nine outages of 3.6-16 s. No query sent later than 1,837 ms into
one was answered. Every reader answered again within 238 ms of the end, and no cache lost a byte.

Some answers are *received* later, up to 7.8 s into an outage. In the first run all 48 of them were RESP replies to
commands sent before the limit. RESP replies in order, and the delays of about 3 or 6 s fit a wait behind a failing miss.

Since 94a2318, a check that waited, a scan and a queued RESP reply are refused if the store is unreachable when they end.
Failing the waiting misses early would not have covered a miss or a scan that succeeds late. At eeea065 the last answer
arrived 1,856 ms into an outage. A control without the fix gave 1,869 ms, so the scenario no longer produces the wait;
`ReaderServerTest` does, and fails without the fix.

**The first rule for warm caches was wrong.** It demanded zero misses, and failed in all nine outages with 2-1,000.
Sampling the metrics four times a second showed that no reader's cached bytes ever fell. Misses came at the start and
end of an outage, and the caches grew from 9.4 to 16 MiB in all. Readers refuse and resume at different instants, and in
between checks fail over to readers that never held the data. The rule now demands that no reader's cached bytes fall,
sampled every 50 ms, and still reports the misses. The burst is real, though: in a large fleet, the first readers to
recover will fetch their peers' data from a store that has just come back.

**That second rule was too weak.** It passed a cache that keeps its bytes but cannot use them, and growth from failover
could hide a loss. Cached bytes are now compared with their running peak, and the scenario starts with three outages
during which no checks run, so nothing fails over. Those were followed by 0, 8 and 0 misses in 5 s, which failed a limit
of zero. In a control run, six such outages were followed by no miss, and six pauses without an outage by 7, 0, 0, 0, 0
and 0; filling the caches took 3,052. So the limit became 1% of the earlier misses.

**The first rule was right after all.** Both replacements were looser than it, and it had found a real fault. Its limit of
zero is back, on a [narrower counter](#the-warm-cache-rule-was-still-looser-than-the-first) and beside the rule on cached
bytes, and the readers changed:

| Change | Outages followed by misses |
| --- | --- |
| None | 9 of 9, with 2-1,000 |
| Do not bypass an owner's `store_unavailable` around an outage that the reader shares | 0-278 misses in eight outages |
| Tracing showed that no check waited for most of those: they were background fills of hot copies, which now have their own counter | 1 of 13 with 226, then 4 of 28 with 13-451 |
| Logging every failover placed the rest 0.25-0.45 s after the end, with no GC pause: the clients' retries kept owners from answering pings for 50 ms. For 1 s after an outage a reader now loads only its own partitions. | 0 of 28; every reader answered within 316 ms |

## Lost and throttled responses

`bin/roost fault-test --scenario lossy --duration 2m`, with 5% cold checks and 575 publishes: 0 of 657,181 checks
failed with 5% of responses lost, and 0 of 664,058 with 5% throttled. The Java client retries; HTTP and RESP do not.

## Independent check

A model that wrote none of the code ran these, each once and with a new seed, on a shared 32-core AMD EPYC VM. The first
had 8 cores and the others 12. [docs/benchmarks.md](../../docs/benchmarks.md#fault-run) has more figures for 2a4ba74.

| Commit | `bin/roost fault-test` arguments | Result |
| --- | --- | --- |
| cd17ca6 | `--duration 20m --rate 30000 --seed 710811` | Passed: 37,266,839 queries, 2,552 publishes, 1,141 raced bases, visibility within 1,826 ms, peak RSS 508 MiB |
| 2a4ba74 | `--duration 30m --rate 45000 --seed 733019` | Passed: 84,518,168 queries, 4,316 publishes, 1,967 raced bases, visibility within 1,857 ms, peak RSS 511.7 MiB |
| 2a4ba74 | `--scenario outage --duration 2m --seed 733127` | Passed: 12 outages, last answer after 1,830 ms, recovery within 274 ms, no miss |
| 2a4ba74 | `--scenario lossy --duration 2m --seed 733241` | Passed: 0 of 657,911 and 0 of 664,111 checks failed |
| 2a4ba74, counting copy loads as misses | `--scenario outage --duration 2m --seed 741353` | **Failed** in 5 of 11 outages; see below |
| The same, with sleeps in place of the 8 outages under load | The same arguments | Passed: no miss and no copy load |

Simulation seeds 7,400,000 to 7,499,999 passed at 2a4ba74, in 261 s.

**The memory margin is gone.** The reader with the full-size cache peaked at 536,514,560 of 536,870,912 bytes, 348 KiB
under its limit. The three long runs so far peaked at 506, 508 and 511.7 MiB, a spread far wider than that margin, so
expect some run to violate P9. The cause was not traced. Readers of up to about 2 GiB now reserve 166 MiB for the JVM, which is 14 MiB more at 512 MiB
and comes out of the cache. A 15-minute run with the same seed then peaked at 496 MiB; the 30-minute run was not repeated.

**Late answers are cursors.** The long runs report answers received 4.7 and 4.8 s into an outage. All 13 answers later
than 2 s were paused cursors during an outage of only their first reader. The trace attributes a cursor to that reader,
although its later pages go to each reader in turn.

### The warm-cache rule was still looser than the first

30472e0, 003def2 and 0f7c61a together restore the limit of zero misses and add idle outages and the rule on cached bytes.
But 0f7c61a also took the background loads of hot copies out of `roost_cache_misses_total`, which the rule reads. With
`roost_cache_copy_loads_total` added back in `Observer.recordCacheChange`, the eight outages under load were followed by
84, 3, 4, 0, 8, 0, 0 and 58 loads, and the three idle ones by none. No check waited and no cached byte was lost. The
control without those outages had none in eight periods, so the outages appear to cause them.

The present rule therefore shows that no check waits for the store after an outage. It does not show that readers fetch
nothing, and the first rule would still fail. The change was not approved as equally strict.

a4141d1 then put the copy loads back into the rule, as in the failed run. The guess was that the retries after an outage
make more segments look hot, so hot copies now ignore the probes of the first second. The seed that had failed then passed
all 11 outages, with no miss and no copy load, in one run on 20 cores.

c2d789c (the simulation's catalog checks) and the test edits in d088d93 were reviewed and are at least as strict as what
they replaced.

### Promises outside the harness

A script drove a loopback cluster of three readers and a writer, with TLS and tokens, through the command line, HTTP and
RESP. All 90 checks passed at cd17ca6 and again at 2a4ba74. They ran without query load.

| Area | Checked |
| --- | --- |
| Tokens and TLS | Missing, wrong and swapped tokens; another authority, another host name and plain TCP |
| Guards and policies | Empty input, `--expect-rows`, invalid ids, dry runs, the limit on publishes, rollbacks, deletes and loads in progress |
| Load ids | Repeats beyond the short history, with other content, and after `outcome_unknown` |
| `--from-query` | Exact and fresh results, repeats, a reader killed meanwhile |
| Cursors and exports | A cursor across a publish, a kill and a restart; exports cut by killing the reader or the store; `export -o` |
| Operation | SIGTERM with an export or an upload in progress; truncated and stalled uploads; `/healthz` and `/readyz` in an outage |
| Limits | At and one beyond the limits on ids, names, expressions, batches, bodies, pages, listings and splits |

Neither the script nor the harness covers Amazon S3 or MinIO, power loss, more than three readers, other memory limits,
CSV and Parquet input, `publish-all`, the writer's memory, per-segment retention, store permissions or the alert rules.

## TLS, tokens, restores and query loads

Release f3adcc0 passed every run above and still gave wrong answers. The rules for P1-P10 were sufficient for most of
them. The workload was not: it had only process and network faults, every load named its base, and no query named a
segment under two constraints.

### What is checked

| Promise | Evidence |
| --- | --- |
| P1, P3 | Publishers' responses, compared with the final history |
| P2, P4-P8, P10, retry hints, cursors, complete exports, deleted segments | Clients' responses; also direct pointer reads and listings |
| P9 | The kernel's peak resident size, exits and logs, which no client sees |
| New: a repeated load id keeps its version, also while another attempt is in progress | Publishers' responses |
| New: `--from-query` is exact for its `source_versions`, fresh, and confined to its readers' store | A full export of each result from every reader, and all later queries |
| New: mixed pins and requests without their token are refused | Clients' responses |
| New: a damaged pointer or a restored catalog loses nothing, and a healthy segment is not reported as damaged | The rules for P1-P10; `corrupt_data` needs an injected cause, now for publishes too |

Not checked: guards, policies, file formats other than Roaring, `publish-all`, listings, a restore of the whole bucket, a
store that ignores conditions, damage that only a collector reports, and whether an overloaded reader sends its refusal
before it closes a connection. A load that names no base may get `conflict`, as it does today.

### Decisions

- **A pointer is damaged only while its version is acknowledged.** The harness waits for the segment's loads first. A
  version that is committed but has no other record can vanish in a restore, and the checker would have to accept two
  contents for one number.
- **Pointer faults overlap all others.** That found the one violation that no single fault produces: with a deleted pointer
  and an unusable head, a new reader answered `segment_not_found` 242 times. ff03593 checks such a pointer against the history.
- **The backup client is exempt from the store's fault rules.** A restore that was applied late, after the repair, would
  look like a fault of the product.
- **The catalog is restored every 0.5 s while a reader starts.** The writers repair it faster than a JVM starts.
- **Short runs now speed up the collectors' clocks too**, because retention needs both clocks. One jump of the store's clock
  alone, by 660 s, comes before any writer's clock jumps and excuses nothing for 12 s. After that it counts, because two wrong
  clocks may shorten retention. So it happens once: each jump ends the P10 check of the versions replaced before it.
- **Wrong first attempt:** speeding up the clock of every command expired the launcher's lock on its ahead-of-time cache.
  Each command then started another training JVM, and 17 ran at once. Only `gc` and `rebuild-catalog` get the fast clock.

### The harness against f3adcc0

`bin/roost fault-test --duration 45s --rate 3000 --tls --seed 2`, with f3adcc0's product code and the new harness and test
store, broke 26 rules. Damage cascades there, since nothing repairs a pointer, so each fault was identified by its segment
and time.

| Fault or request | Reported |
| --- | --- |
| Restored and deleted pointers | 8 second winners on one base, 797 wrong answers, 1 missing object of a current version |
| Restored `catalog/head` | Stale answers from the reader that had just started |
| Restored `catalog/` (seed 1) | Stale answers from a running reader, within a second of the restore |
| Upload bodies damaged after TLS | 2 corrupt pointers |
| Jump of the store's clock | 12 objects missing within 10 minutes of their replacement |
| Mixed pins | 166 queries and 2 query loads that were not refused |
| Overlapping repeats (seed 1) | 3 additions and 2 query loads refused as other content |
| `--from-query` to another store | Published |
| A writer with only the read token | Published with it |
| 600 TLS connections with large batches | `OutOfDirectMemoryError`; resident memory stayed under the limit |

### A paused writer exited again

In a 7-minute run a paused writer drained and exited, as in the first 30-minute run. The harness was a background job, and the
drain began in the second in which the shell that had started it exited. Two `sleep` processes in such a job reproduced it:
the stopped one was terminated, and the other survived. Services now [ignore that SIGHUP](../bugs/reader-exit-after-pause.md).

### Runs after the fixes

Each ran once, on part of a shared 32-core machine.

| Commit | Cores | `bin/roost fault-test` arguments | Result |
| --- | ---: | --- | --- |
| a74a41a | 7 | `--duration 7m --rate 5000 --tls --seed 3` | **Failed:** the writer above, and a repeated query load refused as other content, which 55dbfec fixed |
| 7cc6857 | 9 | `--scenario lossy --duration 1m --tls` | Passed: 0 of 331,191 and 0 of 332,258 checks failed |
| 38413d4 | 14 | `--duration 5m --rate 30000 --tls --seed 4` | Passed: 8,814,895 queries, 671 publishes, visibility within 1,569 ms, peak RSS 475 MiB |

`.ci/checks/faults` runs a plain and a TLS cluster at once. On 14 cores it passed in 212 s with one pointer fault at a time,
and in 193 s with restores and losses in parallel.

## A race in the test store ended a long run

`--tls --duration 30m --rate 30000 --seed 810227` at 07512bb stopped after 1,058 s and failed. The harness removed two
fault rules at once, and the test store's control API serialized its live rule list while that shrank. In isolation 415
of 40,000 requests from two threads failed. The API now serializes a copy. The trace up to then had no other violation.

The same command passed at 3ca2a50 with no violation: 52.5 million verified answers, 3,973 acknowledged publishes,
visibility within 1,733 ms, and a peak RSS of 483 of 512 MiB. It passed again at 3030271, after a change to the
client's timeout code: 51.5 million answers, 3,736 publishes, 1,747 ms and 483 MiB.

## Fleet faults

The planner, copies and peer fills needed faults of their own, and a measure of recovery.

- **A split needs each connection's source**, but all come from 127.0.0.1. Reading `/proc/net/tcp6` took 0.55 s on the busy
  machine. Instead, readers advertise `localhost` and each resolves it to another loopback address, which has its own proxy.
- **Two planners** come from isolating the planner for 2 s and deleting the lease every 100 ms. Up to three were seen.
- **Recovery is measured only when faults do not overlap**, in the `fleet` scenario. A condition must hold for 6 s. A restart
  ends when the readers are ready. Publishes stop with the fault, because each causes misses of its own.

Every run below was on 4-6 cores of a machine with a load average above 100. The last two used only the C1 compiler.

| `bin/roost fault-test` arguments | Result |
| --- | --- |
| `--duration 45s --rate 3000`, at cd03ea0 | **Failed**: a client could not connect, because no reader answered in 5 s. Restarts took 23-84 s, and 68,837 of 513,699 queries were answered. None was wrong. |
| The same with the fleet faults | Passed: 599,394 answers, 752 publishes, visibility within 1,663 ms, peak RSS 452 MiB. 389,518 queries got `reader_unavailable`. |
| `--scenario fleet --rate 2000 --seed 11` | Passed: 917,354 answers and 1,115 publishes |

The failures look like CPU starvation, since they came while JVMs were starting. On 13 free cores,
`--tls --duration 100s --rate 15000 --seed 2` passed with 1,792,031 answers, 56,304 `reader_unavailable` and a peak RSS of 472 MiB.

| Fault | Seconds to one planner | To all members | To 0.1% misses | Failed queries of routing clients |
| --- | ---: | ---: | ---: | ---: |
| Split, three kinds | 0-1.9 | 0 | 0 | 0 |
| Two planners | 2.2 | 0 | 1.1 | 0 |
| Planner killed | 0 | 0 | 0 | 0 |
| Planner paused | 2.1 | 4.2 | 1.1 | 0 |
| A start with the clock 30 days ahead | 0 | 0 | 0 | 0 |
| A damaged object, six kinds | 0-1.6 | 0 | 0-1.1 | 0 |
| The same across a restart of all readers | 0 | 0-1.4 | 0-1.8 | 20-54% |
| Overload | 0 | 0 | 0 | 41% |

The first `fleet` run reported that misses never recovered after a restart. Its load had most likely stopped: a new client
cannot connect while every reader is down, and a sample without probes counts as all misses. That scenario now lets a connection fail.

Reading the lease code found that a clock error of 5 s made two planners overwrite each other forever. 6fb5703 fixed it.

af42b1c removed the counter of copy loads, and with it that part of the `outage` rule. The rule again shows only that no check
waits for the store after an outage, and not that readers fetch nothing.

**Even that rule failed at 70afc05.** In `--scenario outage --duration 20s --rate 2000 --seed 3`, the three outages under load were
followed by 5, 6 and 0 misses. The new failover code lacks the two rules of [Outages](#outages), which is the likely cause.

### Rolling upgrade

`tools/compatibility/upgrade-readers` ran twice, with 2,000 queries a second from each client. Neither run had a wrong answer,
and **both failed**. In the first, beside another fault run, 13,712 queries of f3adcc0's client and 11,339 of the new one failed
at unrecorded times. In the second, 1,752 and 1,727 of 200,000 failed, all in the clients' first 15 s, against cold readers of
f3adcc0. None failed after that, through the four replacements.

## The outage rule counts fetches again

f3adcc0's rule allowed no miss and no background load. Its counter of copy loads is gone, and a new one could leave out a
path again. So the rule now reads the store's own count of the readers' requests under `data/`, and adds their page requests to peers.

| Readers, in `--scenario outage --duration 2m --seed 741353` | Outages under load with misses | With fetches |
| --- | --- | --- |
| b4ced8b, two runs | 2 and 4 of 8, with 3-36 | The same, with 1-3 |
| The same, refusing a batch's misses around an outage | 0 of 8 | 0 of 8 |
| That, with a planted fault: each refused miss loads its page in the background (`--duration 1m`) | 0 of 4 | 3 of 4, with 4-12 |
| da0396c | 0 of 8 | 0 of 8 |

**b4ced8b failed even the looser rule.** The first guess was a failover after the first second, caused by a build on the same
cores. A log line showed that no single check had loaded a page. Batches took another path, without the refusal. 3942695 added it.

## The update rules

b4ced8b passed every mixed run and lost unsubscribes. Removals named a base, loads rarely shared ids, and the only client that
retried was the harness.

| Promise | Evidence | Cases that a run must reach |
| --- | --- | --- |
| Each version is the result of its loads | A reader's list of its ids | `VERSION_READ` |
| A replacement drops no id after an addition without a waiver, and is refused only then | The calls' ids and options | `GUARD_REFUSAL`, `GUARD_WAIVER` |
| A load moves only past the versions that its kind allows, and conflicts only with others | Its start version, or bounds from its call's times | `REPLACEMENT_CONFLICT`, `REMOVAL_CONFLICT`, `REBASED_REMOVAL`, `REBASED_ROLLBACK`, `REFUSAL_AFTER_DELETION` |
| Python fixes the start version before its input and keeps it | Each attempt's parameters, seen in httpx | `PYTHON_RETRY` |
| A failure is final, and a conflict is permanent | Results, compared with later commits | `COMMIT_WITH_UNKNOWN_OUTCOME` |
| A writer keeps the order of arrival | Send times and acknowledged versions | `ORDERED_PAIR` |
| A writer drops a removal or rollback whose caller has disconnected | Calls that began and ended within a pause | `ABANDONED_AT_PAUSED_WRITER` |
| A repeat returns its version, whatever happened to the index | Acknowledged versions | `REPEAT`, `REPEAT_AFTER_INDEX_DAMAGE` |
| After a rollback, a repeated addition is applied and any other repeat conflicts | The rollbacks' targets, from their calls | `UNDONE_ADDITION_REPEAT`, `UNDONE_LOAD_CONFLICT` |

Not checked: the warning of `roost verify`, a start version that is too old (it causes only refusals), the order of slow uploads,
additions of b4ced8b or of over 2^20 ids, and the asyncio client. These segments' pointers are not damaged.

### Decisions

- **The history proposes an order and proves nothing.** Many calls have no result, and a removal of absent ids or a rollback cannot be
  identified from content. So the checker takes each version's load ids from the public history, and everything else from the calls.
  Each addition and replacement has an id of its own, so a false entry for one contradicts a reader's answer.
- **The same two writers, and no new process faults.** Two more writers would also repair the catalog sooner, and more pauses would
  change each seed's schedule. New choices come from their own random stream.
- **Python's faults are injected in httpx's transport.** A proxy that records parameters would have to terminate TLS, and would
  hide the client's disconnect from the writer.
- **Plain requests use sockets that connect in advance.** A paused writer completes no TLS handshake, so an HTTP library's request
  would never reach it.
- **The jar contains the Python client**, so a checkout and the tools tarball run it in the same way.
- **Four segments were too few.** Under faults a call took up to 15 s, and a short run made 228 calls, with 2 or 3 of several cases.
  Index faults ended before most keys existed. Now there are eight segments, index faults last as long as the workload, and each
  directed sequence runs once more after the last fault. The workload ended 13 and 25 s after that fault in two runs.

### The harness against b4ced8b

`--duration 150s --rate 3000 --tls --seed 2`, without the parameters that b4ced8b refuses, made 703 calls and broke 12 rules.

| Fault | Reported |
| --- | --- |
| A stale export, also through `publish-all` | 29 replacements dropped ids after an addition |
| Python retries without a start version | 295 such calls; 18 replacements overwrote a later version |
| A writer reorders requests | 31 pairs |
| A removal outlives its caller | 7 commits after a disconnect during a pause; 29 other removals overwrote a later version |
| Repeats after a rollback | 40 acknowledgements of loads that were not in effect |
| A damaged index | 9 repeats applied again, and 34 `corrupt_data` |

No run produced Python's `ConflictError` before a late commit. It needs a stalled attempt, then `outcome_unknown`, then a conflict.
`UpdateCheckerTest` plants that violation.

### Runs after the fixes

Each ran once, on 9 cores of a shared 32-core machine with a load average of up to 100.

| `bin/roost fault-test` arguments | Result |
| --- | --- |
| `--tls --duration 6m --rate 5000 --seed 920417`, before e454c14 | Passed: 1,531 calls, 651 versions read, at least 14 of each case |
| `.ci/checks/faults`, before e454c14 | Passed in 531 s with the build: at least 5 and 4 of each case. Readers had answered for only 277 of 532 versions in one cluster before they expired. |
| `--tls --duration 8m --rate 15000 --seed 220811`, from da0396c's tools tarball | Passed: 2,056 calls, 862 versions read, at least 28 of each case |
| `--tls --duration 150s --rate 3000 --seed 221933`, at aabd7a8 | **Failed:** a rollback overtook an addition that was sent 32 ms earlier |

**Two event loops reorder requests.** Each of the writer's loops enqueued its own connections, so after a stall that covers both
requests, such as a garbage collection, they race. With the writer stopped while a removal and, 30 ms later, an addition were sent on
open connections, two loops reordered 10 of 20 pairs, and one loop none. The rule's 30 ms stay.

**A stricter rule would fail.** In the 6-minute run, 6 of 281 Python calls other than additions got a start version that was sent
after the call began. One removed an id whose addition was sent 0.8 s after the call, and acknowledged before its first attempt.
A writer was paused, so the client most likely used `age_ms`, which compares the clocks that the harness skews. The caller was still
waiting, and a plain request may do the same, so the report counts such removals and `docs/guarantees.md` states the limit.

## Independent check of 0.6.0

A model that wrote none of the product or the harness listed the promises, read the checker, and tested what it leaves out.

### What checks each promise

The recorder is a second, black-box driver, described below. It is not in the repository.

| Promise | `roost fault-test` | Recorder |
| --- | --- | --- |
| P1-P4, P11, P13: loads and exact answers | Yes | Additions, removals, replacements and freezes |
| P5: damaged data | Store and disk | Disk |
| P6, P7: freshness, last-seen versions | Yes, but never with a lost tag | Also tags that a restore lost or whose number it reused |
| P8-P10, P12, P14: outages, memory, retention, preconditions, policy revisions | Yes | No |
| Split batches, merged checks | Yes: 17,604 batches were split in one run, 353 of them across versions, and 420,274 checks merged | Yes |
| Disk tier | Twelve faults | Damage, and disks that outlive a restore |
| `@latest` | One batch of one segment; any `corrupt_data` is accepted | Every kind of query, also split and merged |
| P15: restores | Ids, read by a new reader; not the segment with event time | Also histories and policies, and loads and faults afterwards |
| P16: event time, the history of an id | Yes | Also after restores, and with expired updates |
| Tokens | Missing, wrong and read tokens | Rights on HTTP, RESP and the native protocol; reloading; names in the history |
| Update retention, expiry, `BUCKET`, memberships, listings, the Python client's checks | No | Yes |
| Forwarding between writers | If it happens; not counted | Counted and required |
| Input formats, the empty-input and row-count guards, damaged uploads, `roost repair` of objects, recipes, the chart, alerts, 200 readers | No | No. Other tests cover them, without faults under load. |

### The recorder

It runs the test store, four readers with 8 MiB caches, three of them with disks, and two writers. It kills, drains and pauses them, cuts them from the store and
the readers from each other, and overwrites disk blocks. Phase 0 starts empty. Phase 1 starts from `roost restore` of a backup that ran under those faults, and phase 2 from a snapshot
of the store's disk, which reuses version numbers. The readers keep their disks throughout. The oracle follows the manual, including the SQL for buckets, and takes from the history only
the names of each version's loads. A Java agent counts the client's splits and merges in both tests. A run fails if it misses a case, such as a second round of a split batch.

Each run was made once, on 6 cores of a busy machine. None found a fault of the product.

| Commit | Run | Checked |
| --- | --- | --- |
| 6f2a82e1 | `fault-test --tls --duration 60s --rate 2000 --seed 730114` | 1,407,318 answers, 1,344 publishes, 3 restores |
| bdb016c1, with both fixes below | The same, with `--seed 730225` | 1,637,480 answers, 1,710 publishes, 3 restores |
| 6f2a82e1 | Recorder, phases of 45 s, two seeds | 2.1 and 1.9 million ids in answers. The first run reported the gap after a restore, because the checker expected its last number; the history shows the first. |
| 337044ad | Recorder, phases of 130 s | 7.2 million ids, 42,069 split batches (5,189 across versions), 2.2 million merged checks, 232,385 disk reads, 28,189 requests without a right, 247 lost tags, 13 expiries, 106 forwarded updates |
| bdb016c1 | Recorder, phases of 45 s, three times as many writers' callers | 1.6 million ids. It **failed** on two `guard_refused` for removals from an empty segment, which the manual documents and the checker did not know. The checker now accepts that only if the result was empty, and the same record passes. |

Neither test has a network cut between the writers, whose address cannot be redirected; a pause stands in for it. The recorder shifts no clock, so it could not have found an expiry under two wrong clocks.

### Can the checks fail?

The recorder's checker finds all 34 errors that it plants in a record, at least one for each rule. These bugs were planted in 6f2a82e1, the first six together:

| Bug | Violations |
| --- | ---: |
| A split batch joins parts of different versions | 123 of 6,838 batches |
| `@latest` is ignored | 889 of 2,965 |
| Any tag matches | 15 of 78 lost tags |
| Only the first operand needs `read`; a `remove` event needs only `add` | 965 of 6,521 refusals |
| Updates and segments expire after a quarter of their time | 10 of 51 histories, 2 of 23 expiries |
| Deferred merged checks swap their answers | 49 of 924 groups |
| A disk block's checksum is not verified | 9 of 4,035 answers after damage |

### Audit of the harness since 0.5.0

| Change | Verdict |
| --- | --- |
| `disk-hangs` skipped its hang if the agent could not attach, and was reported as injected | **Weaker; fixed.** It now retries through a restart, and fails after 2 minutes or if a method that it changes is gone. |
| `disk-io-errors` replaced the files with directories | **Weaker; fixed.** The disk tier now keeps its files open, so no read failed: no reader of a whole run logged a `READ` failure. The agent now fails reads and writes first, and the next run logged both. `disk-full` logged no failed write in its two injections either; that was not examined. |
| The rule on the order of one writer's requests was deleted; an addition without a start version may pass a deletion | Weaker, but the [promises changed](fault-test-of-retries.md#what-the-checker-no-longer-allows), and the manual says so. The rules on start versions, refusals and deletions became stricter. |
| The load with event time and `@latest` | Adds only. Its own generator leaves the other loads' seeds alone. |
| The directed sequence for `REPEAT_AFTER_INDEX_DAMAGE` | Not weaker. The rule and the random damage are unchanged, and the sequence gave at most 8 of one run's 113 cases. |
| Faults read and write the store through the retrying client | Stronger: other faults can no longer prevent them. |
| Rates, durations, seeds and limits in `.ci/checks` | Unchanged |
| The simulation exempted its 1,000-reader run from `TIGHT_CACHE_MISSES` | **Weaker.** The [reason](misses-above-the-bound.md#1000-readers) is sound, but the run was left without any required bound on misses. It is now bounded by the share of first checks. |

### The final run

A second model, which wrote none of the product or the tests, ran both tests side by side on eabb9f57, once, with seed 733901 on 32 cores. **Neither found a violation.**
`fault-test --tls --duration 15m --rate 15000` checked 15,469,652 answers and 2,290 publishes through 1,053 faults of 86 kinds, and a final kill of every process.
The recorder, with phases of 300 s, checked 26.2 million ids and 12,103 acknowledged loads through 266 faults: 84 of readers, 60 of disks, 58 of writers and 64 of the store. Its checker found all 34 planted errors.

| Records, with 0 violations in each cell | `roost fault-test` | Recorder |
| --- | --- | --- |
| Split batches | 23,543, of which 359 met two versions | 154,026, with 17,911 further rounds |
| Merged checks | 4,336,432 | 6,242,129 |
| Disk tier | 117 faults; readers logged six kinds of failure, a full disk included | 653,984 reads; 375,784 answers within 20 s of damage |
| `@latest` | 1,074 | 62,131 |
| Event time | 801 calls | 144,377 answers |
| Restores | 14 | 2, with 34 histories, 262,895 later answers and 970 queries with lost tags |
| Token rights | 14,877 forbidden requests | 85,502 without a right, 30,742 with it, 62,502 with a changing token |

It first reviewed the two corrections of the recorder's checker. The number of a gap's entry is undocumented, and the rule still demands one exact number, so it is not weaker.
The rule for `guard_refused` follows the manual, but was **too wide**: it also accepted the refusal of a removal that a later addition supersedes, whose result is not empty. That was fixed before the run.

The run does not cover later commits, such as the fix of the disk fill in 23b6da80, more than four readers, latency, or the scenarios `outage`, `lossy` and `fleet`. It has no network cut between writers,
and no TLS or clock jump in the checks of per-segment rights, expiry and update retention. The last row of the first table also remains uncovered.

## Exact rules in 0.6.0

The details behind docs/guarantees.md.

```sh
sudo apt-get install libfaketime                            # or set ROOST_FAKETIME_LIBRARY to libfaketimeMT.so.1
pip install httpx                                           # or name another interpreter with --python or ROOST_PYTHON
bin/roost fault-test                                        # every fault at least once, about 4 minutes on 7 cores
bin/roost fault-test --tls --duration 30m --rate 30000      # TLS on every connection to a Roost process
bin/roost fault-test --scenario writes                      # P11-P16 alone, under faults of the store and the writers
bin/roost fault-test --scenario outage --duration 2m        # readers resume within 2 s, and their warm caches fetch nothing
bin/roost fault-test --scenario lossy --duration 2m         # under 0.01% of checks fail with 5% of responses lost or throttled
bin/roost fault-test --scenario fleet                       # one planner and normal misses within 30 s of each fault; 9 minutes
```

It needs Linux. It starts the test store, three 512 MiB readers in two zones and two writers as processes.

- Queries of every kind go through the Java client, HTTP and RESP. Some pin versions, lack a token, or pause past the retention time.
- Loads of every kind race through the writers, the command line, the library and the Python client.
- A balancer resends loads and policy changes after a timeout or an error, and delivers stalled copies after a refusal, a cancellation or an opposite
  load. Callers also close their connections, and leave out preconditions.
- Late and repeated events, updates and exports go to a segment with event time. Checks with `@latest` follow each acknowledgement.
  Since 0.7.0, a second segment adopts event time with four ids, and also takes repeated freezes of the first. It has its own caller and generator, so the first one's loads are unchanged.
- `roost backup` runs throughout, and is sometimes killed. Each result is restored, verified and read.
- At the end it kills every process, restarts the store and the readers, and reads every id and every history.

| Target | Faults. One from each row can be active at once. |
| --- | --- |
| Store | Kill, pause, clock jumps, rate and bandwidth limits, an outage for all clients, one reader or one writer, a damaged object, one failing step of every publish, and each injected fault on 5-50% of requests |
| Readers | Kill, drain, pause, clock jumps of up to 30 days, no peers, floods, clients that stop reading, a start on a restored catalog |
| Fleet | A split, two planners, a damaged lease or assignment |
| Disk caches | Flipped bits, torn, truncated or misplaced pages, failing or hanging reads and writes, a deleted or locked directory |
| Writers | Kill, drain, pause past the grace period, clock jumps |
| Balancer | A cut path to one writer, which delivers its bytes late |
| Index of load ids | Deleted or corrupt keys |
| Catalog | A deleted or corrupt head; `gc` and `rebuild-catalog` killed or paused |
| Pointers | Restored by 1 or 10 versions, deleted or corrupt, and then `roost repair` |

Every request and response goes into a trace. A checker that imports no product code computes each version's ids from the callers'
requests, and compares every answer and error with the promises. An error needs its documented cause. The run also fails if it never reached one of the situations
of P11-P16 that the report counts, such as a stalled copy of each kind of load.

The command exits with 1 on a violation, and leaves the trace and logs in `--output-directory`. `--check DIR` checks a trace again. `--seed` fixes the data and the order
of faults, but not the timing. A run under 20 minutes speeds up the retention clocks of three quarters of the segments, so that it reaches garbage collection.
The promises are checked at any machine speed. Coverage, recovery times and the last three scenarios need enough free CPU.

### Tests of each promise

| # | Mechanism | Tests besides the fault test |
| --- | --- | --- |
| P1 | The publisher uploads, swaps the pointer and announces the version first. Without proof of either outcome it reports `outcome_unknown`. | `PublisherTest`, `StorageSimulationTest` |
| P2 | Objects are immutable and complete before a pointer names them. Deletions and rollbacks are new versions. A damaged pointer stops its segment until it is repaired. | `PointerDamageTest`, `VersionResolverTest` |
| P3 | The pointer changes only by compare-and-swap. The load id in the history decides who won. | `ConcurrentPublishTest` |
| P4 | One reader resolves each name once. Peer requests, retries and cursors carry those versions. | `CheckEngineTest`, `ScanPropertyTest`, `ScanFailoverTest` |
| P5 | A checksum chain runs from the pointer to each page. Bytes are verified before they are used or cached. | `CorruptionTest`, `SegmentCacheTest` |
| P6 | A catalog poll counts for 1.9 s from when it was sent. Warming delays a switch by at most 1.7 s. | `VersionResolverTest`, `CatalogTest` |
| P7 | A reader that lacks the version in `name@>=N~TAG` reads the pointer, and compares the tag. The clients and cursors carry both. | `VersionTagTest`, `RoostClientTest` |
| P8 | Every query needs a valid poll, even for cached or pinned data. | `VersionResolverTest`, `ReaderServerTest` |
| P9 | Queries reserve from budgets before they allocate, and every queue is bounded. | `ReaderMemoryProcessTest`, `ConnectionLimitsTest` |
| P10 | Retention must pass on the store's clock and on the collectors' wall and monotonic clocks. A missing object is `version_expired`. | `GarbageCollectorTest`, `ScanRetentionTest` |
| P11 | A rollback applies later updates again. Other loads conflict with what they would undo. A replacement that drops ids after an addition also needs `allow_removals` or a base. | `UpdateRulesTest`, `LoadStartTest` |
| P12 | Only a caller knows whether its request is new and what it has seen. The command line and the clients supply these. | `SegmentEndpointsTest` |
| P13 | Each attempt looks for its load id in the history. A refusal or cancellation is stored, and the pointer's revision raised, before it is reported. | `AbortTest`, `StorageSimulationTest` |
| P14 | Every change writes a new revision by compare-and-swap, even with the same values. | `PolicyChangeTest` |
| P15 | `roost backup` copies and verifies each pointer's object and history, and writes its manifest last. | `BackupTest`, `BackupRestoreTest` |
| P16 | Each version records the events that it applied, and the greatest time so far. A late load reads the later ones. | `EventTimeTest` |

- P6 applies when a query arrives. P8 applies again when a miss or a scan ends, when a RESP reply leaves its queue,
  and before each chunk of an export or page. Bytes that are already in a socket can arrive later.
