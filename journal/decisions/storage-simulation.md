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

## Keys in 0.6.0

| Key | Content | Written |
| --- | --- | --- |
| `data/<hash>/<segment>/<version>-<epoch>-<nonce>` | One version's ids | Once; a key is never reused |
| That key and `.changes` or `.change-blocks` | A [change set](../../docs/format.md#change-sets); only a hint | Once, during the object's upload |
| `pointers/<segment>` | The latest 8 versions, the epoch, the policy, the [abort filter](../../docs/storage.md#refusals-and-cancellations) and any [gaps](../../docs/storage.md#skipped-version-numbers) | By compare-and-swap (CAS); never deleted |
| `history/<segment>/versions/<version>` | The record of a version | Before the version is announced; never deleted |
| `history/<segment>/loads/<SHA-256 of the load id>` | The same record, by load id | When the version leaves the pointer; never deleted |
| `history/<segment>/starts/<SHA-256 of the load id>` | The start version of a load id that the caller chose, except an addition's | By CAS at the first attempt; never deleted |
| `history/<segment>/additions/<SHA-256 of the load id>` | A short record of a [combined update](../../docs/storage.md#combined-updates) | By collections; never deleted |
| `history/<segment>/aborts/<SHA-256>` | The record of a [refusal or cancellation](../../docs/storage.md#refusals-and-cancellations) | Before it is reported; never deleted |
| `history/<segment>/updates/<version>-<nonce>` | The ids that an update named | Once, during the object's upload |
| `history/<segment>/retention/first-kept-version` | The version from which those are [kept](../../docs/id-history.md#update-retention) | By CAS, before a collection deletes any |
| `history/<segment>/ids/first-undeleted-version` | The progress of that deletion | By CAS, after it |
| `history/<segment>/ids/first-unseen-version` | Its time starts `--expire-after`. 0.7.0 uses [`ids/expiry-mark`](../bugs/store-clock-expires-old-segment.md) instead. | By CAS, by the first collection that sees a version |
| `history/<segment>/ids/<first>-<last>-<pages>-<seed>` | An index from ids to up to 256 versions; only a hint | By collections |
| `history/<segment>/combined/<first>-<count>` | A block of the [index of load ids](../../docs/storage.md#combined-updates) | Again if it is missing or corrupt |
| `history/<segment>/combined/first-version` | A marker: the segment has combined versions | Before combined versions |
| `history/<segment>/combined/keyed-versions` | The versions whose combined load ids have keys | By collections |
| `history/<segment>/combined/audited-versions` | The versions whose keys were checked 12 hours later | By collections |
| `settings/<segment>` | A copy of the pointer without its versions | By CAS; never deleted |
| `catalog/head` | The snapshot's name and a log of recent changes | By CAS |
| `catalog/tail` | The last changes of a long log; only a hint | After each write of a head with at least 256 changes |
| `catalog/snapshots/<incarnation>-<epoch>-<nonce>` | Every segment's version and object | Once |
| `catalog/pending/<time>/<entry>` | Empty; the key is an announcement hint | Once |
| `catalog/pending/pause` | A random number; asks announcers to wait | By a process that keeps losing the head, then deleted |
| `catalog/tickets/<segment>` | The last ticket of the segment's advisory lock; only a hint | By CAS |
| `catalog/ticket-extensions/<segment>` | A slow holder's longer timeout, as a ticket; only a hint | After two lost attempts |
| `catalog/leaders/<store id>/<segment>` | The writer that takes the segment's updates; only a hint | Twice a second by the leader |
| `catalog/rebuild-lease` | The incarnation and a random id of the process that rebuilds it; only a hint | Every second during a rebuild, then deleted |
| `guard/catalog-head` | The [head guard](../../docs/storage.md#the-head-guard) | By CAS; never deleted |
| `guard/conditions` | Empty; the target of the test of unmet conditions | Once |
| `guard/conditions-met`, `guard/conditions-met-at-<checksum>` | Empty; the target of the test of a met `If-Match`, and an endpoint that passed | Once for each endpoint |
| `guard/origin` | Text: a nonce. Its modification time [exposes a restore](../../docs/backup.md#copies-by-other-tools). | Once; with a new nonce if it is lost |
| `guard/upgraded/<segment>/marker` | Empty; [no version of 0.2.0 lacks a record](../../docs/storage.md#damaged-pointers) | Once, for a segment that 0.2.0 or 0.3.0 last wrote |
| `guard/version-floor` | Text: the [lowest number for a new version](../../docs/storage.md#skipped-version-numbers), or the id of an unfinished `roost restore` | By each restore or its confirmation |
| `guard/restore-audit` | Text: that number, and hashes of the segments that the restore left damaged | After it |
| `guard/origin-times/<nonce>-<address hash or confirmed>` | Text: that time, as a publisher first saw it or `rebuild-catalog` confirmed it | Once for each address; at each confirmation |
| `gc/<segment>/replaced-by-<version>` | A mark: the collector's time at the start of the retention time | Once, and again if it is invalid |
| `collectors/clock-log` | The intervals of the store's clock that collectors' monotonic clocks confirmed | By CAS, in each collection |
| `collectors/retention-seconds/<seconds>` | Empty; a writer's `--retention` | Every 5 minutes; deleted by another writer after an hour |
| `members/store-id` | Text: the random part of each [store id](../../docs/fleet.md#store-identity), the store's fingerprint, and a CRC32C | By CAS, when either is missing |
| `members/origin-store-ids/<origin>` | Text: the random parts in use while `guard/origin` has this nonce and time | By each server at its start, and when they change |
| `members/retired-store-ids/<origin>` | Text: the random parts that a restore has invalidated | By its confirmation, and by servers that ran through it |
| `members/planner` | Text: the time of the write, with a leading zero to request a renewal, and the [planner](../../docs/fleet.md#placement)'s registration | CAS, when a reader cannot reach the planner |
| `members/assignment` | The assignment and the segments' rates, gzipped. Only a hint. | Every 15 s under traffic |
| `members/v1/<host>:<port>-<incarnation>` | Empty; a reader's [registration](../../docs/fleet.md#membership) | Every 5 minutes; deleted after 20 |

## Records of the catalog, the collector and the indexes

These are the formats of 0.6.0, in the notation of [the manual](../../docs/storage.md#metadata-formats).

| Record and magic | Fields |
| --- | --- |
| Mark, `RMRK` | key string, `u64` Unix ms, clock id string, `u64` monotonic ns. Marks of 0.4.0 lack the last two. |
| Clock log, `RCLK` | `[clock id string, u64 monotonic ns at the start, u64 start Unix ms, u64 end Unix ms]` |
| Head, `RHED` | `u64` incarnation, epoch, `snapshot?` (absent while rebuilding), base sequence, `u64` base digest, `[entry, Unix second]`, generation (only with a guard) |
| Tail, `RTAL` | `u64` incarnation, base sequence, `u64` base digest, `[entry, Unix second]` |
| Guard, `RGRD` | generation, `u64` incarnation, sequence, `u64` digest, epoch, `u64` snapshot nonce (0 while rebuilding) |
| Snapshot block, `RSNP` | `u64` snapshot nonce, index of the first entry, `[entry]` |
| Hint, `RHNT` | `entry` |
| Ticket, `RTKT` | version number, timeout in ms |
| Update marker, `RUPM` | key string, version number |
| Id index page, `RIDP` | key, `#` and page number as a string, `[gap]` of the offsets of versions without recorded ids, `[gap]` of the ids, and each id's version offset. In a block, a page follows its big-endian 32-bit length and is padded to the longest. |
| Load index marker, `RLIM` | segment string, a version number before which nothing is combined |
| Load key range, `RLKR` | key string, first version, end version (exclusive) |
| Load key audit, `RLKA` | key string, first and end version of the audited and of the pending range, `u64` Unix ms of the latter |
| Load index block, `RLIB` | key string, `u64` latest Unix ms, `[u64]` in ascending signed order: the first 52 bits of a load id's SHA-256, then the low 12 bits of its version |

- `entry`: segment string, version number, `object?`, `u64` FNV-1a of the pointer's ETag.
- `snapshot`: epoch, `u64` nonce, last sequence number covered, entry count.

A snapshot is a series of blocks of up to 512 entries in name order, each preceded by its `u32` length. A hint is
stored in its key as unpadded base64url, with a slash after every 128 characters. The digest starts at 0, and each
change updates it to `rotl(digest, 31) * 0x9E3779B97F4A7C15 + ETag hash`.
