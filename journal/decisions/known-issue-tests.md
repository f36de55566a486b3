# Each known issue's test

**Problem.** [The known issues](../../docs/known-issues.md) had 32 rows, and 10 of them an expected-failure test. Two more tests had been deleted in rewrites while their rows stayed, and two rows no longer described the code.

**Rule.** A row gets a test if a deterministic one of a few seconds can show it. The test passes while the promise fails, so a fix breaks it and the row is then deleted.
Seeds that miss a target by chance stay in the simulation's sweep, because any change of the policy would flip a single one.

| Row | Test: `expectedFailure...` in that class, unless another name is given |
| --- | --- |
| Misses rise in a drain or a return | `HANDOVER_MISSES` in `.ci/checks/simulation` |
| A drain of one of two readers | `FleetSimulationTest` |
| A hot segment is replaced | `CachePolicyTest` |
| Misses are several times the lowest possible | `STEADY_MISSES` |
| One reader has over 1.5 times the mean load | `LOAD_BALANCE` |
| A repair fails as damaged in transit | `TransitDamageTest` |
| A stream of additions gets 429 | `HedgedStoreTest`, for the cause only |
| [A deletion keeps getting `conflict`](../bugs/deletion-starves.md) | `UpdateRulesTest.aDeletionNeverPassesAnAdditionThatFollowsItsStart`, since P11 requires it |
| [A cancelled load commits on a pointer that was put back](../bugs/old-pointer-commits-cancelled-load.md) | `PointerDamageTest` |
| `verify` calls an intact object corrupt | `TransitDamageTest` |
| Three more store reads for each load | `AbortTest` |
| `conflict` without a competing load | `LoadStartTest` |
| An intact `s3://` input is refused | `ObjectChecksumTest` |
| A pinned check of a collected version | `ScanRetentionTest` |
| A reader passes its memory limit | `MemoryMonitorTest` |
| A version is deleted after its retention was extended; versions outlast it | `GarbageCollectorTest`, two |
| An update's ids are deleted early | `LifetimeTest` |
| `verify` or `gc` takes minutes to fail | `RetryBudgetTest` |
| A disk cache reads a whole version | `DiskChangeTest` |
| Only 380 segments are served | `CatalogDamageTest` |
| A segment that becomes hot is read several times | `tools/known-issues/test_availability.py`, which is not strict |
| [Warm caches fetch after an outage](../bugs/fetches-after-outage.md) | `.ci/checks/outage`, which is not strict |
| The two rows of the chart | `tools/known-issues/test_deployment.py` |
| [An erased id is found from a version's checksum, or from a default load id](../bugs/history-checksum-reveals-erased-id.md) | `ErasureTest`; `SegmentEndpointsTest` |
| [A load id that is reused with other ids gets the old version](repeats-without-checksums.md) | `LoadIdTest` |
| [An overstated event time overrules later events](../bugs/wrong-event-time.md) | `EventTimeTest` |
| [A redelivered addition applies again after a repair](../bugs/redelivery-after-repair.md) | `VersionGapTest` |
| [A head that was put back with its guard goes unnoticed without a writer](../bugs/head-and-guard-restored.md) | `CatalogDamageTest` |
| [An HTTP balancer sends an upload to another store](../bugs/bound-load-mixed-connections.md) | `IdentityCheckingStoreTest` |
| [A token with only `add` tests another load's ids](../bugs/add-token-shares-command-load-ids.md) | `LoadIdTest` |
| [A start accepts a truncated token file](../bugs/partial-token-file-grants-all-rights.md) | `TokenFileTest` |
| [go-redis takes a partial count for a reply](../bugs/go-redis-partial-line.md) | `RedisClientFaultTest` |
| [An export with a small operand reads much of the large one](../bugs/small-operand-reads-most-of-large.md) | `ScanServiceTest` |
| `verify` misses a lost start record; a backup below an unconfigured mount point succeeds; a location accepts a restored copy at the same address | `BackupKnownIssuesTest`, three |
| [A copy in progress loads if it has its `_SUCCESS`](../bugs/partial-export-loads.md) | `ExportListingTest` |
| [Cut-off text](../bugs/silent-text-loss.md), [ids in directory names](../bugs/partition-holds-ids.md) or [a wrong `--quoting`](../bugs/wrong-quoting-option.md) load wrong ids | `test_an_input_with_the_bytes_of_a_valid_one_is_refused` in `tools/known-issues/test_inputs.py` |
| [A summary row loads as an id](../bugs/total-loads-as-id.md) | Two cases of `test_a_total_with_an_unknown_label_is_refused`, in the same file |
| [A short `Content-Length` cuts the last id](../bugs/late-surplus-bytes.md) | `test_a_body_that_continues_after_its_content_length_is_refused`, in the same file |
| [A damaged input without a usable checksum loads](../bugs/input-without-checksum.md) | `test_a_damaged_object_without_a_usable_checksum_is_refused`, in the same file |

The other expected failures in `tools/known-issues` show the [assumptions](../../docs/guarantees.md#assumptions).

## Rows without a test

| Row | Why | What shows it |
| --- | --- | --- |
| The loss of a zone or a start at the peak rate; `dense`; other clients' slow checks; a slow export; `@latest`; a writer's `/healthz` | They depend on the machine's speed | `roost bench` and its scenarios, except the last |
| Checks fail after a restart of all; the repeated reads of that restart | A simulation of nine readers takes 45 s, and its fills are modelled | [`roost bench-cache --restart`](fleet-sizing.md) |
| [Additions wait over 90 s](../bugs/writer-burst-collapse.md) | It needs a writer that lacks CPU | |
| `GET /version` waits; a dated freeze is united after a repair; the start under an old Bash; a reader after its endpoint's return or a new `guard/origin`; [a restore of changed keys from 0.6.0](../bugs/incremental-restore-undetected.md) | No test was written | |
| [A planner runs out of heap](../bugs/planner-large-array-fails-in-a-full-heap.md), and counts wait | They depend on the collector's timing and the machine's speed | `roost fault-test --scenario stress --duration 9m --seed 507` |
| [A reader without the store stays a member](../bugs/storeless-reader-survives-planner-change.md); the widest cold batch is slow | No test was written | |
| Updates wait when both writers die | The cause is unknown | `roost bench-unsubscribe --kills 2` |
| `roost top` predicts too few misses | It needs two simulations of 300 s | [The commands](top.md) |
| A small batch fails with `reader_unavailable` | Its test was deleted with the old check path. Readers now know the deadline, which should bound the queues, but nobody has repeated the overload. | |

## Rows that changed

- Overlapping small scans no longer starve an export: `AdmissionQueueTest.smallerRequestsDoNotStarveALargeOne`.
- A disk follows changes of up to a million ids in its share, not 65,536.
- The drain of seed 46 cannot be fixed by the handover. The survivor misses 600 times a second because the hot data does not fit, and the store allows 230 reads.
