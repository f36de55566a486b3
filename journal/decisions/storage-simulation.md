# Simulating the storage protocols

## Problem

The dangerous races need stalls of minutes or hours: a publisher that wakes after the collector has run, or a delete
that arrives long after it was sent. Tests with real processes reach few of them, and a hand-written model does not
check the code.

## Design

`StorageSimulationTest` runs the real `Publisher`, `CatalogWriter`, `GarbageCollector` and `VersionResolver` over the
in-memory store. Each process is a virtual thread, exactly one runs at a time, and every store request yields to a
virtual clock. So the production code stays blocking, and a seed replays exactly.

A run has 1-4 publishers, 1-3 collectors, 2 readers, and 2 operators that compact, rebuild, change policies and delete
or corrupt the head. Requests are rejected, lose their response, are applied up to 6 hours late, or return corrupt
bytes. Processes stall, crash and have wall clocks up to a day off. `PromiseChecker` inspects every applied write, every
publish outcome and every resolved version. After the faults stop, four collections must leave only live objects.

## Result

    bin/mvn -pl roost-query -am test -Dtest=StorageSimulationTest -Dsimulation.seedCount=100000

Seeds 0 to 99,999 passed at commit 3622b8e, in 536 s on 8 threads of a heavily loaded machine. They held 3,402,980
acknowledged loads, 631,913 conflicts, 40,517 unknown outcomes, 477,244 crashes, 384,181 rebuilds by collectors,
3,168,633 deletes of expired versions, 25,783 deletes of fenced uploads and 8,817,340 resolved queries. That run
found no bug in the production code.

Adding a store on which `If-Match` creates a missing key then found three; see [catalog damage](catalog-damage.md). With
their fixes, seeds 0 to 99,999 passed again at commit df78563, in 184 s on 8 cores, with 3,336,369 acknowledged loads,
586,806 conflicts, 73,840 unknown outcomes, 512,154 crashes and 8,618,813 resolved queries.

## Planted bugs

Each was planted alone, with 2,000 seeds available. Eight seeds run at once, so the reported seed may not be the lowest
that fails.

| Bug | Reported as | Seed |
| --- | --- | ---: |
| Acknowledge without announcing | P1 | 0 |
| A rebuild treats a missing head as "no segments" | P1 | 0 |
| Compaction prefers the log's entry to a newer one in the snapshot | P1 | 94 |
| Delete an unpublished upload by age, without a fence | P2 | 2 |
| A fenced publisher reuses its upload | P2 | 0 |
| Delete a snapshot without raising the head's epoch | P2 | 22 |
| Drop a record from the pointer without archiving it | P2 | 1 |
| Write the pointer without a condition | P2/P3 | 0 |
| Report a conflict without looking for the load id | P3 | 0 |
| Report an unresolved pointer write as a plain failure | Unexpected `internal` error | 0 |
| A follower that fell behind skips the snapshot | P6 | 3 |
| Retention runs from the object's age | P10 | 8 |
| Retention uses the collector's clock | P10 | 2 |
| Retention starts from the pointer, before the catalog shows the replacement | P10 | 226 |

The last one was reported past the 200 seeds that a normal build runs. Run a few thousand after changing this code.

## What went wrong

- The first scheduler never advanced its clock, so no run ended and the JVM ran out of memory.
- With stalls drawn uniformly over all requests, 200 seeds deleted only 8 fenced uploads: a rival nearly always took the
  version first. Extra stalls of 4-20 minutes before pointer writes raised that to 38. The test now fails if a main
  event never occurs.

## Not covered

Objects are tiny, so multipart uploads are covered only by `PublisherTest`. Each simulated process runs one operation
at a time, so the group commit is covered by `CatalogTest` and `ConcurrentPublishTest`.
Readers query too rarely to delay a version switch. Runs with [damaged pointers](pointer-damage.md) have no publisher
that omits records as f3adcc0 does; `PointerDamageTest` covers that.
