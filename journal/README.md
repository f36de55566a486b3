# Journal

Each decision has its problem, the options with their numbers, and the wrong guesses. Each bug has its cause, its fix and its test.
Entries describe the code of their time; [the manual](../README.md#documentation) describes today's.

## Bugs of 0.7.0

Independent model testers found nearly all of these, some in the first form of another fix. [The known issues](../docs/known-issues.md) have what remains, and the older bugs that nobody has taken yet.

| | Fixed | Fixed as reported, with a remainder open | Attempted and failed | Not attempted |
| --- | ---: | ---: | ---: | ---: |
| Known in 0.6.0, each with a script | 91 | 19 | 1 | 0 |
| Found while fixing | 67 | 11 | 1 | 4 |
| Limits that the manual or this journal admitted | 16 | 8 | 1 | 8 |

On 2537a315, 102 of the 111 scripts of the first row passed. Five showed bugs of the fleet, and have passed since. `go-redis-partial-line` passes only because the manual now lists that library as unsafe.
Two follow replay steps that have been corrected (`replay-omits-segment-expiry` and `replay-skips-addition-repeated-after-rollback`), and one calls a removed internal method (`heap-budgets-exceed-heap`); adapted copies of these three passed.
`replica-forwards-to-original` stopped at [another bug](bugs/minio-reads-missing-keys-from-replica.md), and passed four times with that query repeated. The controls ran with each fix, and not again on that commit.
Of 97 scripts of earlier bugs, 94 passed: `resp-foreign-store` is still open, one lacks the start version that a removal with a load id now needs, and one needs a release that was not built.
`writer-burst-collapse` fails on c21514fb and later, where it starts the writer on four cores and confines it to two. The other scripts have not been run again since 2537a315.

Some remainders have no expected-failure test, among them the planner's heap and SeaweedFS's listings. [The stress test](decisions/stress-test.md) passes one round, and has not passed 30 minutes.
Six fault checks were weaker for a time, and [are restored](decisions/restored-fault-checks.md). [The cost of the fixes](decisions/cost-of-the-0.7.0-fixes.md) has their timings.

### Known in 0.6.0, each with a script

Attempted and failed:

- [go-redis 5 was listed as safe, but takes a partial line for a reply (open in the library)](bugs/go-redis-partial-line.md)

Fixed as reported, with a remainder open:

- [One token settled another token's load](bugs/add-right-cancels-others.md)
- [A location could not be in another region](bugs/backup-cannot-cross-regions.md)
- [A location accepted another store with the same URL](bugs/backup-location-accepts-other-store.md)
- [A mistyped URL became a local directory](bugs/backup-url-typo-writes-local-directory.md)
- [Bound clients got another store's answers from a running reader (fixed, except for a copy)](bugs/bound-clients-read-another-store.md)
- [A writer acknowledged a bound client's loads in another store](bugs/bound-load-commits-in-another-store.md)
- [A resent dated freeze published the union of two results](bugs/dated-freeze-resend-unites.md)
- [A failed run filled a location for good](bugs/full-backup-location-never-recovers.md)
- [Readers served a stale version after the head and its guard were put back (fixed where a writer runs)](bugs/head-and-guard-restored.md)
- [A reader with a full catalog ran out of heap](bugs/heap-budgets-exceed-heap.md)
- [The history revealed an erased id](bugs/history-checksum-reveals-erased-id.md)
- [An object with a damaged disk block on MinIO could not be repaired](bugs/minio-bit-rot-blocks-repair.md)
- [One damaged disk block on MinIO stopped all backups](bugs/minio-bit-rot-fails-whole-backup.md)
- [The parts of an unfinished Spark job, or of two jobs, replaced a segment](bugs/partial-export-loads.md)
- [A partly written token file granted every right (fixed, except at some starts)](bugs/partial-token-file-grants-all-rights.md)
- [The replay gave a frozen audience other ids](bugs/replayed-freeze-reads-later-operand.md)
- [Deleted keys hid parts from a listing on SeaweedFS](bugs/seaweedfs-versioned-listing-drops-input-parts.md)
- [`small AND large` read half of `large` once `small` exceeded 2 MiB](bugs/small-operand-reads-most-of-large.md)
- [A burst of small additions stalled a writer for minutes](bugs/writer-burst-collapse.md)

Fixed:

- [An abandoned upload stopped the recomputation of a missing object](bugs/abandoned-upload-blocks-recomputation.md)
- [A backup copied corrupt update ids, and omitted missing ones](bugs/backup-accepts-damaged-update-ids.md)
- [A backup copied a pointer from before a policy change](bugs/backup-copies-old-pointer.md)
- [A confirmed restore made backups drop the copy of a damaged segment](bugs/backup-drops-previous-copy-after-confirmed-restore.md)
- [A backup ran out of heap on large updates](bugs/backup-exhausts-heap-on-update-history.md)
- [Every later backup shared one corrupt blob](bugs/backup-reuses-corrupt-blob.md)
- [An incremental backup skipped a segment that had lost versions](bugs/backup-shortcut-hides-lost-versions.md)
- [Writers stopped forwarding after a certificate's renewal](bugs/certificate-rotation-ends-forwarding.md)
- [Missed change sets exhausted the heap after an outage](bugs/change-set-backlog-exhausts-heap.md)
- [A load id that got `conflict` committed with a base](bugs/conflicted-load-commits-with-base.md)
- [One corrupt head disabled a whole location](bugs/corrupt-backup-head-disables-location.md)
- [The repeat of a creation got 428](bugs/creation-repeat-gets-428.md)
- [The repeat of a dated replacement failed after the update retention](bugs/dated-export-repeat-needs-expired-updates.md)
- [The repeat of a published dated freeze was refused](bugs/dated-freeze-repeat-fails-row-count.md)
- [A dated replacement emptied a segment without allow_empty](bugs/dated-replacement-empties-segment.md)
- [A disk backlog keeps a dead reader in the member list](bugs/dead-reader-awaits-disk-backlog.md)
- [pandas' Parquet file without rows was refused](bugs/empty-pandas-parquet-refused.md)
- [An empty `--token` turned authentication off](bugs/empty-token-option-disables-authentication.md)
- [Erasing one recipient ended a running send](bugs/erasure-ends-running-send.md)
- [With event time on a list that had ids, a backfill added and never removed](bugs/event-time-on-existing-list.md)
- [Turning an expiry on deleted a segment at once](bugs/expire-after-not-restarted.md)
- [`roost export` waited five minutes for a reader that stopped during the response](bugs/export-waits-5-minutes.md)
- [A first row of over 64 KiB was refused](bugs/first-row-limited-to-64-kib.md)
- [A forwarded dated update committed after its cancellation](bugs/forwarded-event-survives-cancellation.md)
- [A reader that started on a full file system never shrank its disk cache](bugs/full-disk-at-start-never-shrinks.md)
- [A second repair revived the versions that a restore had lost](bugs/gap-record-lost.md)
- [With httpx 0.27.0 the Python client sent another load id](bugs/httpx-0-27-0-changes-load-id.md)
- [The history of an id omitted events that shared a request](bugs/id-history-omits-batched-events.md)
- [An incremental backup lacked new start records](bugs/incremental-backup-omits-start-records.md)
- [A restarted reader reports an intact disk cache as corrupt](bugs/index-replay-reports-corruption.md)
- [Java's `listMemberships` failed while any segment was new](bugs/java-memberships-new-segment.md)
- [One event with a wrong time stopped the Kafka recipe at every restart](bugs/kafka-poison-event.md)
- [A backlog of late events stalled every load of a writer](bugs/late-event-backlog-stalls-writer.md)
- [Late events exhausted the writer's heap](bugs/late-event-exhausts-heap.md)
- [`@latest` checks starved the queries for a missing version](bugs/latest-starves-missing-version.md)
- [The id index was never erased in a locale with other digits](bugs/locale-digits-keep-id-index.md)
- [Listings omitted a damaged segment, with status 200](bugs/memberships-omit-damaged-segment.md)
- [On MinIO, one damaged key under `members/` leaves the fleet without a planner](bugs/minio-bit-rot-blocks-planner.md)
- [MinIO ended a paged listing early, and a load dropped parts](bugs/minio-paged-listing-drops-input-parts.md)
- [A note attributed a load to another caller's token](bugs/note-forges-token-name.md)
- [One wrong clock let a removal pass an addition below a repair](bugs/one-clock-after-repair.md)
- [Parts with different columns loaded as one export](bugs/parts-with-other-field-counts-load.md)
- [Restricting the readers' former token split the fleet](bugs/peer-connections-keep-restricted-token.md)
- [A forwarding reader reported a collected version as `overloaded`](bugs/peer-error-becomes-overloaded.md)
- [A percent sign in a key failed listings on SeaweedFS and Ceph](bugs/percent-sign-fails-listing-on-seaweedfs.md)
- [A planner that restored many rates lost its lease, and so did each successor](bugs/planner-restore-loses-lease.md)
- [An ASCII locale changed non-ASCII load ids](bugs/posix-locale-changes-load-id.md)
- [`publish-all` sent `opted-out.parquet/` to a new segment](bugs/publish-all-keeps-directory-extension.md)
- [Closing a Python client during a load raised `RuntimeError`, and the load committed](bugs/python-close-hides-unknown-outcome.md)
- [After nine publishes a Python client missed the loss of its own unsubscribe](bugs/python-eight-versions.md)
- [Python wrote an enum's segment name to another segment](bugs/python-enum-name-publishes-elsewhere.md)
- [`publish_events` reported an unknown outcome as an ordinary failure](bugs/python-events-hide-unknown-outcome.md)
- [A blocking Python load was cancelled only for `KeyboardInterrupt`](bugs/python-exit-does-not-cancel.md)
- [A Python client read an older version than `get_id_history` had shown it](bugs/python-id-history-not-last-seen.md)
- [One interrupted Python check blocked the client's other threads](bugs/python-interrupt-blocks-all-threads.md)
- [`record_versions` could make a segment unreadable for a Python client](bugs/python-record-versions-limit.md)
- [Python's rollback and deletion failed with a guard's option](bugs/python-rollback-refuses-guard-options.md)
- [Python's last-seen versions made a valid expression too long](bugs/python-wide-count-too-long.md)
- [The readers' token could lift guards and erase the id history](bugs/reader-token-changes-policy.md)
- [Three opt-out recipes failed on a list with event time](bugs/recipes-refused-on-event-time-list.md)
- [A dated replacement committed after its final refusal](bugs/refused-dated-load-commits.md)
- [A reader reloaded a token file that it refuses at its start](bugs/reload-accepts-file-without-peer-token.md)
- [The repeat of a removal erased a later unsubscribe](bugs/repeat-starts-later.md)
- [`replay_from` followed the store's clock alone](bugs/replay-from-follows-store-clock.md)
- [The replay brought back the ids of an expired segment](bugs/replay-omits-segment-expiry.md)
- [The replay dropped an addition that was repeated after a rollback](bugs/replay-skips-addition-repeated-after-rollback.md)
- [A writer on a replica removed ids from the original](bugs/replica-forwards-to-original.md)
- [A restore that was killed at its end lost its replay table](bugs/restore-cannot-resume-after-last-step.md)
- [A restore brought back erased update ids](bugs/restore-revives-erased-update-ids.md)
- [A resumed restore left a segment out of the catalog](bugs/resumed-restore-keeps-old-catalog.md)
- [After a restore, a resumed send froze another audience](bugs/resumed-send-refreezes-after-restore.md)
- [Slow change blocks stalled every check of the new version](bugs/slow-change-blocks-stall-checks.md)
- [An export that was dated as the manual said removed a late unsubscribe](bugs/snapshot-start-drops-late-unsubscribe.md)
- [A repeated `write_segment` published the parts of a failed job](bugs/spark-retry-publishes-partial-export.md)
- [A slow pointer read made a writer drop an addition that it acknowledged](bugs/stale-pointer-drops-dated-addition.md)
- [One wrong store time expired an old segment](bugs/store-clock-expires-old-segment.md)
- [A late removal counted as an addition, and blocked later exports](bugs/superseded-removal-counts-as-addition.md)
- [`--column 1` loaded a value of column 2](bugs/text-tab-after-first-line.md)
- [After store throttling, the checks of one 2 MiB block never ended](bugs/throttled-block-hangs-checks.md)
- [A comment in a token file was a token with every right](bugs/token-file-comment-is-token.md)
- [Combined load ids expired before their keys existed](bugs/uncollected-load-ids-expire.md)
- [The ids of an update that never committed were never erased](bugs/unpublished-update-ids-persist.md)
- [A planner that no reader can reach keeps its lease](bugs/unreachable-planner-keeps-lease.md)
- [503s for the lease alone throttle a reader's data reads](bugs/unreadable-lease-stops-data-reads.md)
- [After a repair that lost nothing, redelivered events undid removals](bugs/untimed-version-drops-events.md)
- [Streams of additions to many segments exhausted a writer's memory](bugs/update-streams-exhaust-writer.md)
- [`verify` and `repair` ignored the keys of combined loads](bugs/verify-passes-damaged-combined-load-key.md)
- [`verify` and `repair` ignored update ids](bugs/verify-passes-damaged-update-ids.md)
- [`warm` requests blocked every miss, also after their clients had left](bugs/warm-backlog-blocks-misses.md)
- [An idle fleet refused a wide batch, because its own parts overloaded a peer](bugs/wide-batch-refuses-itself.md)
- [Waiting checks with long expressions exhausted the heap](bugs/wide-checks-exhaust-heap.md)

### Found while fixing

Not attempted:

- [A token with only `add` can test what a load without a name added (open)](bugs/add-token-shares-command-load-ids.md)
- [A restore of changed keys from before 0.7.0 is not detected (open)](bugs/changed-keys-restore-without-marker.md)
- [A planner with a full heap exits when it allocates a large array (open)](bugs/planner-large-array-fails-in-a-full-heap.md)
- [Readers without the store stay members if the planner changes first (open)](bugs/storeless-reader-survives-planner-change.md)

Attempted and failed:

- [A paused zone has a higher p99 than in 0.6.0 (open)](bugs/paused-zone-is-slower.md)

Fixed as reported, with a remainder open:

- [A backup below an unmounted volume succeeded (fixed for volumes in `/etc/fstab`)](bugs/backup-below-unmounted-volume.md)
- [A writer whose connections reach two stores commits pointers to missing objects](bugs/bound-load-mixed-connections.md)
- [A command removed an id that was added while its JVM started](bugs/command-start-ignores-jvm-startup.md)
- [`roost gc` reached due segments only at random](bugs/gc-job-skips-due-lifetimes.md)
- [A cancelled load committed if the pointer was put back during its upload (partly fixed)](bugs/old-pointer-commits-cancelled-load.md)
- [The repair of a segment that a restore had omitted could not be repeated](bugs/omitted-segment-repair-not-repeatable.md)
- [A reader with a full catalog and many connections exhausted its heap](bugs/planner-full-catalog-mixed-load-exhausts-heap.md)
- [Prefetch jobs retained versions that the index had removed](bugs/prefetch-jobs-retain-removed-versions.md)
- [A minute of failed reads deleted every earlier backup](bugs/read-fault-discards-intact-backups.md)
- [Unreadable retired store ids kept a starting server from becoming ready](bugs/unreadable-retired-ids-block-start.md)
- [`verify` missed a missing abort or start record (fixed for aborts)](bugs/verify-misses-missing-abort-record.md)

Fixed:

- [A token with only `add` settled a load of the command line](bugs/add-right-settles-command-load.md)
- [Backups kept a declared loss after its repair](bugs/backup-keeps-declared-loss.md)
- [A location accepted a snapshot of its store's disks](bugs/backup-location-accepts-disk-clone.md)
- [On a slow link, a backup timed out on large updates](bugs/backup-times-out-on-update-ids.md)
- [Counts of many ranges exhausted the heap while they waited for their versions](bugs/count-ranges-exhaust-heap.md)
- [The current version's change set kept an erased id](bugs/current-change-set-keeps-erased-id.md)
- [A dated freeze with a start version still published the union of two results](bugs/dated-freeze-with-start-version-unites.md)
- [A large late update took ten minutes, and held up other late events](bugs/dated-repair-outlasts-timeout.md)
- [A dated freeze stayed refused after the advised policy change](bugs/derived-freeze-id-keeps-refusal.md)
- [The disk tier's tests depended on the disk's speed](bugs/disk-tests-depend-on-disk-speed.md)
- [A drained planner could register again](bugs/drained-planner-registers-again.md)
- [`--expire-after` needed a permission that the manual does not list](bugs/expire-after-needs-undocumented-delete.md)
- [A writer that could not upload delayed a healthy writer's additions](bugs/failing-writer-holds-ticket.md)
- [Finished pages exhausted the heap in an event loop's queue](bugs/finished-pages-exhaust-heap.md)
- [A full MinIO location never took a backup again](bugs/full-minio-location-never-recovers.md)
- [The Kafka recipe ignored its caller's `group.id`](bugs/kafka-group-id-ignored.md)
- [A large malformed message stopped the Kafka recipe at every start](bugs/kafka-large-event-stops-consumer.md)
- [500 expired events stopped the Kafka recipe at every start](bugs/kafka-old-events-exceed-poll-interval.md)
- [On Python 3.10, the Kafka recipe set valid unsubscribes aside](bugs/kafka-python-310-rejects-valid-times.md)
- [A restarted Kafka consumer skipped the events that the topic had deleted](bugs/kafka-restart-skips-expired-events.md)
- [A transaction's marker stopped the Kafka recipe at every start](bugs/kafka-transaction-marker-stops-consumer.md)
- [One late event on a throttled segment stalled those of every other segment](bugs/late-search-stalls-other-segments.md)
- [A reader entered service during a long warm-up](bugs/long-warm-up-outlasts-warm-timeout.md)
- [A restored store that lost its version floor reused numbers](bugs/lost-version-floor-reuses-numbers.md)
- [MinIO denied a write beside a delete](bugs/minio-denies-write-beside-delete.md)
- [Production read the keys that a writer created on its MinIO replica](bugs/minio-reads-missing-keys-from-replica.md)
- [`@latest` omitted an acknowledged version whose pointer was put back](bugs/old-pointer-gives-stale-latest.md)
- [A start version from an old pointer made a new addition the repeat of an earlier one](bugs/old-pointer-start-version-swallows-addition.md)
- [An overloaded planner lets its lease expire](bugs/overloaded-planner-loses-lease.md)
- [A reader reset a client that read its pages as fast as its link allowed](bugs/page-replies-reset-connection.md)
- [One part of unknown format stopped all of `publish-all`](bugs/publish-all-stops-on-one-part.md)
- [The Python client of 0.6.0 failed every unsubscribe of a token with only `add`](bugs/python-060-add-only-token.md)
- [An `AsyncClient` failed on its second event loop, and leaked if it was not closed](bugs/python-async-second-event-loop.md)
- [A Python call during the interpreter's shutdown hung for ever](bugs/python-call-at-shutdown-hangs.md)
- [Concurrent Python checks each repeated the same proofs](bugs/python-concurrent-proofs-stall-checks.md)
- [A Python client missed the loss of a version that an id's history had shown](bugs/python-id-history-misses-restore.md)
- [node-redis 6 and redigo accepted another store despite their user name](bugs/redis-user-name-not-sent.md)
- [A caller that retried a refused deletion starved the list's additions](bugs/refused-deletions-starve-additions.md)
- [A republished version hid all earlier ones from the recomputation](bugs/repair-copy-blocks-recomputation.md)
- [`repair --from` ignored the backup's history if the pointer was damaged too](bugs/repair-from-ignores-backup-history.md)
- [A replay got `conflict` for a load that spanned the backup](bugs/replay-conflicts-with-copied-start.md)
- [After a replay, the retry of a stale export committed](bugs/replay-forgets-conflicted-and-replaced-load-ids.md)
- [The replay's steps needed a right that they did not name](bugs/replay-steps-need-unlisted-rights.md)
- [A replayed version without a time superseded the replayed events](bugs/replayed-version-supersedes-events.md)
- [Redis pipelines of uncached checks exhausted a reader's heap](bugs/resp-pipelines-exhaust-heap.md)
- [A successor found its port still in use](bugs/restart-binds-before-drain-ends.md)
- [A token that was getting its name escaped its own cancellations](bugs/restricted-token-escapes-cancellation.md)
- [On SeaweedFS, a credential for one prefix could load no input](bugs/seaweedfs-prefix-credential-refused.md)
- [`/healthz` was closed during a slow download of the catalog](bugs/slow-catalog-keeps-port-closed.md)
- [A store that took seconds for each response failed a writer's loads](bugs/slow-store-fails-connection-checks.md)
- [On a slow store, a reader that was stale once stayed stale](bugs/slow-store-livelocks-polls.md)
- [`filter_by_segment` could pin the version before its job's own freeze](bugs/spark-filter-pins-previous-version.md)
- [The Spark recipe failed for a directory with a time in its name](bugs/spark-recipe-fails-on-colon.md)
- [A repeat of `write_segment` made its running first attempt publish a quarter of the ids](bugs/spark-repeat-overlaps-first-attempt.md)
- [`write_segment` was refused for a directory such as `run_id=17`](bugs/spark-run-id-directory-refused.md)
- [A slow `write_segment` replaced versions that were published during its job](bugs/spark-slow-run-undoes-newer-run.md)
- [A whole token file without a last line feed stopped readers, and kept a removed token](bugs/token-file-without-line-feed.md)
- [One key without a response stopped a whole writer](bugs/unanswered-probe-key-stops-writers.md)
- [An unreadable `guard/origin` stopped the commands that change a store](bugs/unreadable-origin-stops-commands.md)
- [One unreadable key stopped the loads of running writers](bugs/unreadable-probe-key-stops-writers.md)
- [An unreadable renewed marker failed `rebuild-catalog`](bugs/unreadable-renewed-marker-blocks-rebuild.md)
- [Writers of 0.6.0 ignored the new abort records](bugs/upgrade-splits-load-ids.md)
- [The warm-up exhausted the heap of a restarted reader](bugs/warm-up-exhausts-heap.md)
- [The warm-up took an idle reader past its memory limit](bugs/warm-up-passes-memory-limit.md)
- [Two of the widest batches made a reader exit](bugs/widest-batch-exceeds-its-charge.md)
- [A wildcard skipped the check of Spark's jobs](bugs/wildcard-skips-job-check.md)
- [Writers refused the publish peak of `peak`](bugs/writers-refuse-publish-peak.md)

### Limits that the manual or this journal admitted

Not attempted:

- [A version without a tag is answered with other ids after an unconfirmed restore (open)](bugs/bare-version-after-restore.md)
- [A damaged object without a checksum loads wrong ids (open)](bugs/input-without-checksum.md)
- [A short `Content-Length` can cut the last id (open)](bugs/late-surplus-bytes.md)
- [Ids in directory names can be ignored (open)](bugs/partition-holds-ids.md)
- [A disk snapshot has the store id of its original (open)](bugs/snapshot-has-same-store-id.md)
- [A restore by another tool that nobody confirms reuses version numbers (open)](bugs/unconfirmed-restore.md)
- [A wrong event time overrules later events](bugs/wrong-event-time.md)
- [A wrong `--quoting` option can select other ids (open)](bugs/wrong-quoting-option.md)

Attempted and failed:

- [Retries nested, or restarted for each segment](bugs/outage-stalls-gc-and-verify.md)

Fixed as reported, with a remainder open:

- [A deletion never succeeded beside a stream of updates](bugs/deletion-starves.md)
- [Warm caches fetched twice after an outage (partly fixed)](bugs/fetches-after-outage.md)
- [A restore that copied only changed keys was not detected (fixed, except within a minute)](bugs/incremental-restore-undetected.md)
- [With one address, a Python scan waited 300 s for a paused reader](bugs/python-scan-waits-300-s.md)
- [A redelivered addition applies again after a repair (partly fixed)](bugs/redelivery-after-repair.md)
- [Damaged text can load without some ids (partly fixed)](bugs/silent-text-loss.md)
- [A summary row can load as an id (partly fixed)](bugs/total-loads-as-id.md)
- [A burst of requests delayed a writer's `/healthz`](bugs/writer-burst-delays-healthz.md)

Fixed:

- [A token with only `add` learned memberships](bugs/add-right-reads-membership.md)
- [A client's bare token could send peer messages](bugs/bare-read-token-is-peer.md)
- [Many cached versions of one segment overflowed the cache thread's stack](bugs/cached-versions-overflow-the-stack.md)
- [A dry run succeeded, but its load was refused](bugs/dry-run-differs.md)
- [Invalid event bodies exhausted a writer's heap](bugs/event-bodies-exhaust-heap.md)
- [An index block kept ids that had been erased](bugs/index-block-outlives-expiry.md)
- [Valid RFC 3339 times were refused](bugs/leap-second-refused.md)
- [One large batch can still move a replica](bugs/one-batch-still-moves-replica.md)
- [A planner without the store kept planning](bugs/planner-without-store-splits-fleet.md)
- [The replay preceded the servers that it needs](bugs/replay-precedes-its-servers.md)
- [A removed token's upload committed, and its export continued](bugs/revoked-token-continues.md)
- [Several readers without the store stayed members](bugs/several-readers-without-store-stay.md)
- [A load of over 50 s never won beside a stream](bugs/slow-load-starves.md)
- [Sparse pages were charged a third of their size](bugs/sparse-pages-are-undercharged.md)
- [A stopping reader logged `RejectedExecutionException`](bugs/stopping-reader-logs-rejected-fills.md)
- [A writer sent its callers' tokens to any address that the store named](bugs/token-sent-to-leader.md)

## Decisions

- [Making failures final: abort records, policy revisions and format 3](decisions/abort-records.md)
- [Admission by queue delay](decisions/admission-by-queue-delay.md)
- [Admission](decisions/admission.md)
- [Backup and restore as commands](decisions/backup-and-restore.md)
- [One evaluator for batches](decisions/batch-evaluator.md)
- [The benchmark's data and driver](decisions/benchmark-design.md)
- [BUCKET](decisions/buckets.md)
- [Cache policy, cached form and prefetch](decisions/cache-policy.md)
- [Campaigns that start on uncached audiences](decisions/campaign-starts.md)
- [Announcing many publishes through one head](decisions/catalog-announcements.md)
- [Recovering from catalog damage](decisions/catalog-damage.md)
- [250 versions a second in a catalog of 1 million segments](decisions/catalog-tail.md)
- [Ceph could not publish](decisions/ceph-conditions.md)
- [Change sets](decisions/change-sets.md)
- [Check latency](decisions/check-latency.md)
- [Faults of the check path](decisions/check-path-faults.md)
- [The order of CI](decisions/ci-schedule.md)
- [Start-up time of a CLI query](decisions/cli-startup.md)
- [Hedging and failure detection](decisions/client-failover.md)
- [The Java client under overload](decisions/client-under-overload.md)
- [Large batches on a cold cache](decisions/cold-batches.md)
- [The first cold starts at the full rate](decisions/cold-start-collapse.md)
- [The collapse after a fault](decisions/collapse-after-a-fault.md)
- [The collector starved the readers](decisions/collector-request-rate.md)
- [Any mix of additions and removals in one version](decisions/combined-removals.md)
- [What the fixes of 0.7.0 cost](decisions/cost-of-the-0.7.0-fixes.md)
- [Count kernels](decisions/count-kernels.md)
- [Recovery and the tail at `dense`](decisions/dense-recovery.md)
- [Credentials, read-only containers and proxies](decisions/deployment.md)
- [Self-contained blocks on disk](decisions/disk-blocks.md)
- [The disk tier](decisions/disk-tier.md)
- [One table of a segment's keys, and backups that verify what they reuse](decisions/durable-key-kinds.md)
- [Event time](decisions/event-time.md)
- [A failed read is no rollback](decisions/failed-read-is-no-rollback.md)
- [Checking the promises on real processes](decisions/fault-harness.md)
- [Testing resends, cancellations and backups on real processes](decisions/fault-test-of-retries.md)
- [Fetch scheduling under lost responses and throttling](decisions/fetch-scheduling.md)
- [Forming the fleet after a restart of all](decisions/fleet-formation.md)
- [From 8 readers to 200](decisions/fleet-scale.md)
- [A simulation of the real control plane, and its first four fixes](decisions/fleet-simulation.md)
- [The restart of 200 readers, the fewest readers and their bill](decisions/fleet-sizing.md)
- [Why a full disk kept writing](decisions/full-disk.md)
- [One parent for a reader's heap](decisions/heap-budget.md)
- [A writer hedges its small writes](decisions/hedged-writes.md)
- [The history of an id, and the lifetimes of updates and segments](decisions/history-by-id.md)
- [An unsubscribe in under 1.5 s](decisions/hot-list-pipeline.md)
- [The CPU time of HTTP checks](decisions/http-checks.md)
- [An idle reader's CPU time](decisions/idle-reader.md)
- [What an input reader may assume](decisions/input-validation.md)
- [A heuristic may refuse an input, but never chooses its reading](decisions/inputs-never-choose-a-reading.md)
- [Each known issue's test](decisions/known-issue-tests.md)
- [Python proves its last-seen versions in separate requests](decisions/last-seen-proofs.md)
- [`name@latest`](decisions/latest-version.md)
- [Three limits that stay](decisions/limits-of-clocks-and-deletes.md)
- [When a listing is complete](decisions/listing-completeness.md)
- [The start of a load, and of its repeats](decisions/load-start.md)
- [Load throughput and memory](decisions/load-throughput.md)
- [Membership and failover](decisions/membership.md)
- [The segments that hold an id](decisions/memberships.md)
- [Enforcing the memory limit](decisions/memory-monitor.md)
- [The Java client merges queued single checks](decisions/merged-checks.md)
- [Publishes, collections and rebuilds with a million segments](decisions/million-segments.md)
- [Where the misses above the bound came from](decisions/misses-above-the-bound.md)
- [Deadlines in native frames, and what the check frames keep](decisions/native-request-context.md)
- [The benchmark of the peak target](decisions/peak-benchmark.md)
- [`peak` on 48 machines: where the time goes](decisions/peak-on-48-machines.md)
- [Recovery at `peak`: a lost zone and a restart of all](decisions/peak-recovery.md)
- [Filling from peers](decisions/peer-fills.md)
- [Placement of large segments](decisions/placement.md)
- [What reports and rates cost the planner](decisions/planner-cost.md)
- [Deleted and restored pointers](decisions/pointer-damage.md)
- [Prefetch in large ranges](decisions/prefetch.md)
- [Python checks over the native protocol](decisions/python-native-checks.md)
- [Retries in the Python client](decisions/python-retries.md)
- [Ranged reads without the SDK's pipeline](decisions/ranged-reads.md)
- [The reader's catalog table](decisions/reader-catalog.md)
- [A reader's heap under the peak workload](decisions/reader-heap-at-peak.md)
- [A reader's memory cap and overload](decisions/reader-memory.md)
- [Health checks in a store outage](decisions/readiness-in-outage.md)
- [A restart under load in CI](decisions/recovery-check.md)
- [The benchmarks of 0.6.0 beside 0.5.0 and the first version](decisions/release-benchmarks.md)
- [Comparing repeats without a permanent checksum](decisions/repeats-without-checksums.md)
- [Campaigns that start in a burst on replaced audiences](decisions/replaced-audiences.md)
- [Replacing a hot segment](decisions/replacing-a-hot-segment.md)
- [Testing the replay as written](decisions/replay-steps.md)
- [Ending requests at their deadlines](decisions/request-deadlines.md)
- [RESP errors and partial replies that look like answers](decisions/resp-errors-and-partial-replies.md)
- [GETBIT per server core](decisions/resp-throughput.md)
- [Restarts and handovers](decisions/restart-and-handover.md)
- [A restart and a first start at the full rate](decisions/restart-under-load.md)
- [Six fault checks, restored](decisions/restored-fault-checks.md)
- [Restored catalogs and buckets](decisions/restored-stores.md)
- [One retry budget, earned only by replies](decisions/retry-budget.md)
- [Review of the checks that were loosened before 0.6.0](decisions/review-of-loosened-checks.md)
- [What final refusals broke, and what a review of the load protocol found](decisions/review-of-the-load-protocol.md)
- [Executing a billion-id scan in a small reader](decisions/scan-execution.md)
- [Runs with one owner per partition](decisions/single-owner-runs.md)
- [Filling disks with 200,000 small objects](decisions/small-objects.md)
- [The Java client splits a batch by replica](decisions/split-batches.md)
- [One reader's store reads hang](decisions/stalled-store-reads.md)
- [Simulating the storage protocols](decisions/storage-simulation.md)
- [Checksums, timeouts and credentials of the S3 client](decisions/store-client.md)
- [Store identity](decisions/store-identity.md)
- [One queue for store reads, with a rate as its budget](decisions/store-read-queue.md)
- [A stress test at the documented limits](decisions/stress-test.md)
- [One reader for all operands of a tenant's check](decisions/tenants-by-range.md)
- [Test store: durability and write throughput](decisions/test-store.md)
- [Tokens with names and rights](decisions/token-rights.md)
- [roost top, and the misses at other cache sizes](decisions/top.md)
- [Which ids an undated version protects](decisions/undated-ids.md)
- [Building a set from shuffled ids](decisions/unsorted-input.md)
- [Streaming unsubscribes](decisions/unsubscribes.md)
- [Rules that keep an acknowledged addition](decisions/update-rules.md)
- [A saved version is its number and a tag](decisions/version-tags.md)
- [Writes state their own preconditions](decisions/write-preconditions.md)

## Earlier bugs

- [A timed-out policy change overwrote a later one](bugs/abandoned-policy-change.md)
- [An abandoned replacement overwrote a newer version](bugs/abandoned-replacement.md)
- [Lost store responses filled a writer's queue of additions](bugs/addition-markers-block-queue.md)
- [An admitted scan waited for 10 s and was then refused](bugs/admitted-scan-refused.md)
- [A removal erased a later addition that a writer had dated back](bugs/backdated-addition-erased.md)
- [`--quoting backslash` loaded wrong ids from MySQL exports](bugs/backslash-option-shifts-mysql-ids.md)
- [Hedges of batches repeat store reads](bugs/batch-hedges-repeat-store-reads.md)
- [Retention ended early if both wall clocks jumped](bugs/both-clocks-jump.md)
- [Cached HTTP checks were refused while cold checks waited](bugs/cached-http-check-refused.md)
- [Cached checks of a replaced version waited for the store](bugs/cached-pinned-check-waits-for-store.md)
- [A cancelled Python load forgot its start](bugs/cancelled-removal-repeat.md)
- [Cancelled checks and batches stayed attached to store reads](bugs/cancelled-requests-stay-attached.md)
- [The chart's scheduling and upgrades](bugs/chart-scheduling.md)
- [The chart accepted wrong values, and rendered invalid objects (partly fixed)](bugs/chart-values.md)
- [Pinned virtual threads deadlocked a starting reader](bugs/class-loading-deadlock.md)
- [An unreadable clock log ended `verify` before any segment](bugs/clock-log-aborts-verify.md)
- [The clock log counted across a corrected jump](bugs/clock-log-spans-corrected-jump.md)
- [A clock that was up to 3 s behind lost an addition](bugs/clock-skew-misorders-command.md)
- [A load committed after its caller had left](bugs/closed-caller-still-commits.md)
- [Connections far over the limit got no refusal](bugs/closed-without-refusal.md)
- [Large cold batches were admitted and then timed out](bugs/cold-batches-time-out.md)
- [With many cached versions, a collected pin was answered for 55 s (open)](bugs/collected-pin-answered-for-a-minute.md)
- [A scan of a collected version was answered](bugs/collected-version-answered.md)
- [Combined additions lost their sources and notes](bugs/combined-additions-lost-annotations.md)
- [A late redelivery added a removed id back](bugs/combined-load-ids-expired.md)
- [The fault test reached one case only by chance](bugs/combined-update-coverage.md)
- [A load id committed after a command reported its conflict](bugs/command-conflict-is-not-final.md)
- [Concatenated Parquet files loaded only the first file's ids](bugs/concatenated-parquet.md)
- [A load committed after its repeat had got `conflict`](bugs/conflict-before-late-commit.md)
- [A copy of the bucket had the same store id](bugs/copy-has-same-store-id.md)
- [Skipped reads leaked fetch buffers](bugs/count-skip-buffer-leak.md)
- [A damaged read of a marker let a resend erase a later addition](bugs/damaged-marker-read-repeats-removal.md)
- [Dead pooled connections extended an outage](bugs/dead-pooled-connections-extend-outage.md)
- [A removal at a paused writer erased a later addition](bugs/delayed-removal.md)
- [A deletion or rollback ignored its request's body](bugs/delete-ignores-body.md)
- [Clients took every file descriptor](bugs/descriptor-limit.md)
- [A damaged disk block stops a replacement until its key is deleted](bugs/disk-damage-blocks-replacement.md)
- [The JVM's DNS cache extended a store outage](bugs/dns-cache-extends-outage.md)
- [A drain dropped a request that was still arriving](bugs/drain-drops-partial-request.md)
- [A drain left an answered request's marker](bugs/drain-leaves-request-marker.md)
- [A dry run approved loads that fail](bugs/dry-run-used-load-id.md)
- [An empty 200 counted as a write](bugs/empty-200-acknowledges-missing-object.md)
- [An empty input passed the guard beside another](bugs/empty-input-beside-another.md)
- [An escaped delimiter in every row loaded the neighbouring column](bugs/escaped-delimiter-shifts-column.md)
- [`roost export` took any 200 for the result](bugs/export-accepts-any-200.md)
- [An export dropped or gained an ACL](bugs/export-changes-acl.md)
- [Valid expressions with many operands failed](bugs/export-command-header-limit.md)
- [Admitted exports exceeded the connection buffers](bugs/export-evicted.md)
- [An export produced data in a store outage](bugs/export-in-outage.md)
- [`roost export -o` made a private file readable](bugs/export-resets-file-mode.md)
- [A paused reader at a host name's first address was never left](bugs/export-waits-on-paused-address.md)
- [`roost export` waited five minutes for a paused reader](bugs/export-waits-on-paused-reader.md)
- [`roost export -o` gave an ACL's mask to the file's group](bugs/export-widens-acl.md)
- [An existing disk cache directory stayed world-readable](bugs/extents-directory-permissions.md)
- [A slow load conflicted with an old version of f3adcc0](bugs/f3adcc0-version-conflicts.md)
- [`repair` skipped the last version of f3adcc0](bugs/f3adcc0-version-skipped.md)
- [A failed fallback cancelled a peer's attempt](bugs/failed-fallback-cancels-attempt.md)
- [A starting writer's threads race to create the first head (no bug)](bugs/first-head-race.md)
- [Partitions by a flag or by parts of a date were refused](bugs/flag-and-date-partitions-refused.md)
- [A clock that was ahead lost an addition](bugs/future-timestamp-counts-as-earlier.md)
- [A record in a version gap overwrote the key of a replayed addition](bugs/gap-record-overwrites-load-key.md)
- [A collection deleted the last good version beside a corrupt one](bugs/gc-beside-corrupt-current-object.md)
- [`gc` deleted the last readable version](bugs/gc-deletes-last-good-version.md)
- [`roost gc` deleted what a writer's longer retention kept](bugs/gc-ignores-writer-retention.md)
- [`HandoverTest` waits for saved rates before a crash (no bug)](bugs/handover-test-waits-for-rates.md)
- [Headerless parts below an id and a date loaded another column](bugs/headerless-id-partition-above-date.md)
- [The liveness probe failed at the connection limit](bugs/healthz-at-connection-limit.md)
- [Liveness probes waited behind idle connections](bugs/healthz-waits-in-accept-queue.md)
- [A late PUT recreated an addition's marker](bugs/hedged-marker-outlives-addition.md)
- [History requests had no budget](bugs/history-without-budget.md)
- [Clients never left the first reader of a host name](bugs/host-name-pins-first-reader.md)
- [A hanging disk read blocked the shutdown](bugs/hung-disk-blocks-shutdown.md)
- [An id partition above a date loaded the wrong column](bugs/id-partition-above-date.md)
- [An answered request deleted the marker of an identical one](bugs/identical-addition-deletes-marker.md)
- [A freeze got the result of an earlier one](bugs/identical-freeze-gets-stale-result.md)
- [An identical request was acknowledged and not applied](bugs/identical-request-acknowledged-unapplied.md)
- [Idle readers read a cached segment again (partly fixed)](bugs/idle-readers-read-again.md)
- [Intact multipart inputs were refused](bugs/intact-multipart-input-refused.md)
- [The repeat of an interrupted repair revived lost versions](bugs/interrupted-repair-revives-lost-versions.md)
- [An iterator ended early after its client was closed](bugs/iterator-ends-early-after-close.md)
- [An iterator failed long after an outage had ended](bugs/iterator-throws-old-failure.md)
- [Java checks kept returning to readers that had lost the store](bugs/java-readers-cut-from-store.md)
- [The Java send recipe missed an unsubscribe after a restore](bugs/java-send-recipe-stale-across-gap.md)
- [A starting reader that took the lease restored outdated members](bugs/joining-planner-stale-members.md)
- [Behind a load balancer, clients stayed on an unready reader](bugs/keep-alive-pins-unready-reader.md)
- [After a short partition, a caller's resend outlasted its marker](bugs/keepalive-abort-outlasts-marker.md)
- [A default fastparquet file of 40 million ids was refused](bugs/large-parquet-page-refused.md)
- [Pending history reads retained whole pointers](bugs/large-pointers-exhaust-reader-heap.md)
- [A last-seen version hides a lost `@>=N`](bugs/last-seen-hides-lost-version.md)
- [A late DELETE removed a newer request's marker](bugs/late-delete-removes-newer-marker.md)
- [A stalled addition added a removed id back after its copy](bugs/late-original-adds-id-back.md)
- [A failed PUT recreated an answered request's marker](bugs/late-put-orphans-marker.md)
- [Lettuce shifts the answers of a replayed SMISMEMBER](bugs/lettuce-replay-shifts-answers.md)
- [A backup that was taken during additions could not be repaired](bugs/live-copy-cannot-be-verified-or-repaired.md)
- [Loads failed after a restart of MinIO](bugs/loads-fail-after-minio-restart.md)
- [Replaced versions outlast a long retention without a writer (open)](bugs/long-retention-without-writer.md)
- [A running collection ignored a longer retention](bugs/longer-retention-ignored-by-running-collection.md)
- [Two lost responses failed a check of a minimum version](bugs/lost-responses-fail-minimum-version.md)
- [A second minimum version was answered from an old tombstone](bugs/lower-minimum-serves-old-tombstone.md)
- [A rebuild on MinIO dropped a name that ends in `__XLDIR__`](bugs/minio-rebuild-drops-reserved-name.md)
- [Recording an existing version on MinIO retried for 30 s](bugs/minio-record-retry-livelock.md)
- [MinIO's 499 counted as a refusal](bugs/minio-restart-failed-load-is-published.md)
- [A transcoded byte order mark turned the first id into a header](bugs/misdecoded-bom-drops-first-id.md)
- [The miss ratio alert counted disk hits](bugs/miss-ratio-alert-counts-disk-hits.md)
- [`segment_not_found` was answered in a store outage](bugs/missing-segment-reported-in-outage.md)
- [Missing settings were never rewritten](bugs/missing-settings-never-rewritten.md)
- [No option loaded a MySQL export with a CR in a field](bugs/mysql-outfile-carriage-return.md)
- [`--column user_id --header` discarded an id](bugs/named-column-header-drops-id.md)
- [A burst of native allocations passed the memory limit](bugs/native-burst-exceeds-memory-limit.md)
- [Idle connections kept the table of their largest burst](bugs/native-table-growth.md)
- [In a new bucket, any clock skew could lose an addition](bugs/new-probe-key-waives-clock-check.md)
- [A balancer's retry applied a load twice](bugs/nginx-default-retry.md)
- [No alert fired for a missing or truncated object](bugs/no-alert-for-missing-or-truncated-object.md)
- [pandas' column name `0` was loaded as an id](bugs/numeric-header-adds-id-0.md)
- [Object Lock and versioned buckets](bugs/object-lock-and-versioned-buckets.md)
- [A retry was refused after 1,024 versions](bugs/old-marker-refuses-retry.md)
- [A publisher of b4ced8b drops additions](bugs/old-publisher-drops-addition.md)
- [An addition of b050df6's Python client was refused in an upgrade](bugs/old-python-addition-refused-after-restart.md)
- [A reader of b050df6 gave a copy the original's store id](bugs/old-reader-merges-store-ids.md)
- [An old update starved its writer](bugs/old-start-starves-writer.md)
- [One reader whose data reads failed made cold Java checks time out](bugs/one-slow-reader-fails-java-checks.md)
- [One reader whose data reads failed stalled its peers](bugs/one-slow-reader-stalls-peers.md)
- [A writer survived an `OutOfMemoryError` and never published again](bugs/out-of-memory-disables-writer.md)
- [Checks and small batches timed out in an overload (partly open)](bugs/overload-ends-as-timeout.md)
- [Without owner routing, an overloaded reader was never left](bugs/overloaded-seed-not-left.md)
- [A load's own version floor counted as a policy change](bugs/own-version-floor-drops-load.md)
- [A Parquet file of 40,000 ids was published as one id](bugs/parquet-32-bit-dictionary-index.md)
- [Parquet footers were outside the memory budget](bugs/parquet-footer-memory.md)
- [A gzip Parquet page's checksum was ignored](bugs/parquet-gzip-crc-ignored.md)
- [Spark's LZ4 Parquet files loaded wrong ids](bugs/parquet-hadoop-lz4.md)
- [A small Parquet body exhausted a writer's heap](bugs/parquet-input-exits-writer.md)
- [fastparquet's `has_nulls="infer"` was refused or misread](bugs/parquet-missing-repetition-type.md)
- [A damaged Parquet page header hung the load](bugs/parquet-page-length-hang.md)
- [A wildcard bypassed the check of partition keys](bugs/partition-by-id-column-wildcard.md)
- [An export partitioned by its id column loaded another column](bugs/partition-by-id-column.md)
- [A response that a partition lost counted as received](bugs/partition-counts-as-delivery.md)
- [A partitioned writer added a removed id back](bugs/partitioned-original-adds-id-back.md)
- [A partitioned policy change overwrote a later one](bugs/partitioned-policy-change-overwrites.md)
- [A partitioned rollback with a load id committed after its caller gave up](bugs/partitioned-rollback-commits.md)
- [A load listed its parts before it started](bugs/parts-listed-before-start-version.md)
- [A reader could not join while the planner was at its connection limit](bugs/peers-at-connection-limit.md)
- [A planner lost its actions, and never stepped down](bugs/planner-lost-its-actions.md)
- [Checks and additions waited for a listing of all retained versions](bugs/pointer-read-lists-retained-versions.md)
- [`verify` and `repair` never finished on a busy segment](bugs/pointer-verification-livelock.md)
- [A policy change in the request's body was ignored](bugs/policy-patch-ignores-body.md)
- [A repeated policy change was acknowledged without its settings copy](bugs/policy-repeat-skips-settings.md)
- [A proxy's 404 counted as a missing key](bugs/proxy-404-forgets-load-ids.md)
- [A balancer's retry hid an unknown outcome](bugs/proxy-retry-hides-unknown-outcome.md)
- [`publish-all` continued after a store failure with an unknown outcome](bugs/publish-all-continues-after-store-failure.md)
- [`publish-all` published `opted-out.eu` over `opted-out`](bugs/publish-all-dotted-name.md)
- [`publish-all` of 400 directories ran out of memory](bugs/publish-all-parts-out-of-memory.md)
- [A second `publish-all` overwrote a newer load](bugs/publish-all-repeat-overwrites-newer-load.md)
- [`publish-all s3://...` reported a missing local file](bugs/publish-all-s3-directory.md)
- [`publish_ids` took 33 bytes for each id](bugs/publish-ids-memory.md)
- [An abandoned TLS read consumed bytes of another file](bugs/python-abandoned-read-consumes-file.md)
- [AsyncClient ignored a cancellation that arrived as its connection opened](bugs/python-async-cancellation-lost.md)
- [A large Python batch stayed on a paused reader](bugs/python-batch-stays-on-paused-reader.md)
- [A Python count waited for its whole timeout on a dead machine](bugs/python-count-waits-on-dead-host.md)
- [Python hid earlier failures, and leaked an httpx exception](bugs/python-error-messages.md)
- [Python's freeze accepted a lost version outside a gap](bugs/python-freeze-accepts-unrecorded-version.md)
- [Python's freeze ignored a lost last-seen version](bugs/python-freeze-ignores-last-seen.md)
- [Python's freeze needed the record of an old version](bugs/python-freeze-needs-old-record.md)
- [A Python cursor failed after a deletion on a restored store](bugs/python-hidden-minimum-breaks-cursor.md)
- [A history page made a Python client refuse a segment](bugs/python-history-page-blocks-segment.md)
- [Keep-alive pinned Python to a failing address of a host name](bugs/python-keep-alive-pins-host-name.md)
- [Each refusing address cost Python a backoff](bugs/python-loses-address-fallback.md)
- [Python read an old tombstone after its own publish](bugs/python-lower-minimum-serves-old-tombstone.md)
- [A probe absorbed the cancellation of a Python count](bugs/python-probe-absorbs-cancellation.md)
- [Behind a balancer, a refused load was published later](bugs/python-refusal-behind-balancer-commits.md)
- [A Python removal waited 300 s after a partition](bugs/python-removal-stalls-after-partition.md)
- [A Python repeat published the rest of an iterator](bugs/python-repeat-consumed-iterator.md)
- [Python calls without retries alternated between two failing readers](bugs/python-revisit-hides-healthy-reader.md)
- [Python counts, pages and splits waited five minutes for a paused reader](bugs/python-scan-waits-on-paused-reader.md)
- [A Python load started late on a slow link](bugs/python-slow-link-late-start.md)
- [Stale addresses used up Python's retry timeout](bugs/python-stale-addresses-beside-dead-url.md)
- [The Python client never left a failing server](bugs/python-stuck-on-foreign-server.md)
- [The query commands dropped a second minimum](bugs/query-commands-drop-second-minimum.md)
- [After a restore, query commands refused every new segment](bugs/query-commands-refuse-new-segments.md)
- [A query load accepted a minimum version that a restore had lost](bugs/query-load-accepts-lost-version.md)
- [A repair that lost a race printed `republished`](bugs/racing-repair-ignores-object.md)
- [Intact inputs on `minio --no-compat` are refused (open)](bugs/random-etag-input-refused.md)
- [Read-only readers of b050df6 refuse the client of a new reader](bugs/read-only-mixed-fleet-refuses-client.md)
- [The read token could publish](bugs/read-token-publishes.md)
- [A paused reader of the benchmark got SIGHUP](bugs/reader-exit-after-pause.md)
- [Readers listed all retained versions again](bugs/reader-still-lists-retained-versions.md)
- [A restarted reader was ready with an empty cache](bugs/ready-before-admission.md)
- [After a restart of the fleet, a reader was ready alone and empty](bugs/ready-before-loaded.md)
- [Recomputation stopped at the gap of a restore](bugs/recomputation-across-a-gap.md)
- [A refused load keeps its start (kept on purpose)](bugs/refused-attempt-binds-load-id.md)
- [A writer never combined a removal with additions](bugs/removal-never-combined.md)
- [`repair` deleted a segment whose object was missing](bugs/repair-deletes-segment-without-object.md)
- [`repair` reset a policy that it could not read](bugs/repair-drops-unrecoverable-policy.md)
- [`repair`, `gc` and `verify` ignored an unconfirmed restore](bugs/repair-ignores-unconfirmed-restore.md)
- [`repair` read one key for every addition](bugs/repair-reads-every-load-key.md)
- [A repair without pointer and settings revived skipped versions](bugs/repair-revives-skipped-versions.md)
- [A repair long after a restore skipped versions that had been served](bugs/repair-skips-served-versions.md)
- [A repeat needed the previous version's record](bugs/repeat-fails-without-predecessor-record.md)
- [A repeat in another process got a new start version](bugs/repeat-on-another-client.md)
- [The advised repeat waived a guard](bugs/repeat-with-base-drops-addition.md)
- [A repeated first id was refused as a total](bugs/repeated-id-refused-as-total.md)
- [A repeat was acknowledged although its object was missing](bugs/repeated-load-acknowledged-without-object.md)
- [A replay applied a removal again, but not the later addition](bugs/replay-across-history-gap.md)
- [The documented replay removed an id from a complete backup](bugs/replay-of-load-without-id.md)
- [A replay that overlaps the backup lost an addition](bugs/replay-overlaps-the-backup.md)
- [The replay after a restore repeated loads that the copy had](bugs/replay-repeats-copied-loads.md)
- [The replay after a restore skipped loads whose objects the copy lacked](bugs/replay-skips-loads-without-objects.md)
- [After `repair --object none`, a replay with the original load ids failed](bugs/replay-with-own-ids-fails-after-none.md)
- [The restore steps gave a replayed base a number that always conflicted](bugs/replayed-base-conflicts-with-repair.md)
- [The replay after a restore froze later operands](bugs/replayed-freeze-reads-later-operands.md)
- [The replay after a restore gave a rollback another target](bugs/replayed-rollback-has-wrong-target.md)
- [The replay after a restore kept a load that had been rolled back](bugs/replayed-rollback-keeps-bad-load.md)
- [The restore steps had no target for some replayed rollbacks](bugs/replayed-rollback-target-has-no-object.md)
- [Replayed unsubscribes were acknowledged and not applied](bugs/replayed-unsubscribes-lost-after-restore.md)
- [A resent addition undid a queued removal](bugs/resent-addition-passes-queued-removal.md)
- [The reset of a caller that had timed out counted as a delivery](bugs/reset-counts-as-delivery.md)
- [An oversized command's error answered an earlier command](bugs/resp-error-answers-other-command.md)
- [Redis and plain HTTP clients accept another store (partly fixed)](bugs/resp-foreign-store.md)
- [A long Redis pipeline deadlocked with the reader](bugs/resp-pipeline-deadlock.md)
- [A pipeline hung in a store outage](bugs/resp-pipeline-hangs-in-outage.md)
- [Redis replies answered the wrong commands](bugs/resp-refusal-shifts-buffered-replies.md)
- [A Redis client that read steadily was refused](bugs/resp-steady-consumer-refused.md)
- [Jedis and Lettuce did not send the store's user name without a password](bugs/resp-user-name-without-password.md)
- [Pointer reads starved the first catalog snapshot](bugs/restart-collapse.md)
- [The restore procedure published a losing upload](bugs/restore-publishes-losing-upload.md)
- [The repair recipe made its own cursor expire](bugs/restore-recipe-expires.md)
- [The restore steps published a failed load](bugs/restore-steps-select-failed-load.md)
- [A restored `keyed-versions` claimed keys that the backup lacked](bugs/restored-load-key-range.md)
- [On a restored store, a refused load was published again](bugs/restored-store-publishes-refused-load.md)
- [A retired store id survived a restore](bugs/retired-store-id-survives.md)
- [Retries multiplied a CPU overload](bugs/retries-multiply-overload.md)
- [Rewriting `guard/conditions` changed the store id](bugs/rewritten-probe-key-changes-store-id.md)
- [A rollback under a policy exceeded the memory budget](bugs/rollback-exceeds-memory-budget.md)
- [A rollback with its target's load id did nothing](bugs/rollback-reuses-load-id.md)
- [Parts whose keys contain `//` were omitted](bugs/s3-empty-key-component.md)
- [A corrupt response for an `s3://` input was published as other ids](bugs/s3-input-unverified-bytes.md)
- [A second `@>=` in one expression hid a lost version](bugs/second-minimum-hides-lost-version.md)
- [The send recipes mailed ids that had unsubscribed](bugs/send-misses-acknowledged-unsubscribe.md)
- [Consecutive loads conflicted on a fast store](bugs/sequential-loads-conflict-across-machines.md)
- [A retried delete leaked stripes on a sharded test store](bugs/sharded-delete-leaks-stripes.md)
- [Disk caches used the reserve of a shared file system](bugs/shared-disk-filled.md)
- [A slow backup held no object of a busy segment](bugs/slow-backup-lacks-every-object.md)
- [Slow DNS failed loads and commands](bugs/slow-dns-fails-commands.md)
- [A slow peer was not bypassed at 150 ms of store latency](bugs/slow-peer-not-bypassed-on-slower-store.md)
- [A slow publisher starved on the catalog head](bugs/slow-publisher-starves-on-catalog.md)
- [One slow reader fails cold Java batches](bugs/slow-reader-fails-java-batches.md)
- [One slow response blocked a segment's additions](bugs/slow-response-blocks-additions.md)
- [A total row cannot always be told from a name](bugs/small-ids-refused-as-total.md)
- [A small split was refused beside two long ones](bugs/small-split-refused-beside-two.md)
- [A headerless Spark export lost its second row](bugs/spark-backslash-hides-row.md)
- [A timed-out attempt of an addition undid a rollback](bugs/stale-attempt-undoes-rollback.md)
- [Load keys of lost versions were trusted](bugs/stale-load-keys-after-restore.md)
- [An old measurement of the store's clock misordered a command](bugs/stale-store-clock-misorders-command.md)
- [A request overtook a large upload at a stalled writer](bugs/stalled-writer-reorders.md)
- [On a slow store, every reader read a new hot version itself](bugs/stampede-on-slow-store.md)
- [`roost status` omitted a dead reader](bugs/status-omits-dead-reader.md)
- [An export was cut although its client kept reading](bugs/steady-export-timeout.md)
- [`AWS_CA_BUNDLE` was read only once](bugs/store-ca-bundle-not-reloaded.md)
- [A lost store response moved a start version](bugs/store-fault-moves-start-version.md)
- [A store id without a fingerprint survived a restore](bugs/store-id-survives-without-fingerprint.md)
- [Summary rows below a user named Max loaded as ids](bugs/summary-row-below-max-loads.md)
- [One terminating pod stopped a chart upgrade](bugs/terminating-pod-stops-rollout.md)
- [`--column 1` of text loaded the second column where the id was empty](bugs/text-empty-tab-field-merges-columns.md)
- [A named column of text loaded the next column where the id was empty](bugs/text-empty-tab-field-named-column.md)
- [A pause during a TLS handshake started a load late](bugs/tls-handshake-pause-late-start.md)
- [A voided marker exposed the next request's marker to a delete](bugs/tombstone-exposes-next-marker.md)
- [A total above another summary row was loaded as an id](bugs/total-above-summary-row-loads.md)
- [A total below an `Average` row, or with an unknown label, was loaded as an id](bugs/total-below-statistic-loads.md)
- [An empty report's `Total,0` was published as the id 0](bugs/total-row-in-short-table.md)
- [Damage in transit still marked an intact base as lost](bugs/transit-damage-still-marks-base.md)
- [Damage in transit was taken for a corrupt object](bugs/transit-damage-taken-for-corruption.md)
- [A truncated object in a backup left its version out of the gap](bugs/truncated-backup-object-answers-minimum.md)
- [A truncated certificate chain or CA file replaced the good one](bugs/truncated-chain-reloaded.md)
- [Two clocks that were behind expired a new version](bugs/clocks-behind-expire-segment.md)
- [A copy's writer forwarded updates to the original](bugs/copy-forwards-to-original.md)
- [Two slow readers fail cold Java checks](bugs/two-slow-readers-fail-java-checks.md)
- [Two wide exports deadlocked a reader's scans](bugs/two-wide-exports-deadlock-scans.md)
- [The conflict of an undone replacement named the load as its own competitor](bugs/undone-load-conflicts-with-itself.md)
- [An earlier job's `_SUCCESS` admitted a half-written partition](bugs/unfinished-partition-old-success.md)
- [A load id conflicted for ever after an outage](bugs/unproven-start-blocks-load-id.md)
- [A partition hid the close of a request that was not fully read](bugs/unread-request-has-no-keepalive.md)
- [Without a usable head, a reader keeps only 380 segments fresh (not fixed)](bugs/unusable-head-limits-fresh-segments.md)
- [The writer ignored digests and surplus bytes](bugs/upload-integrity-ignored.md)
- [Usage errors printed a token](bugs/usage-error-echoes-token.md)
- [Verify discarded the damage that it had found](bugs/verify-discards-report.md)
- [Downloads had a total timeout](bugs/verify-fails-on-slow-link.md)
- [`verify` reported damage on a busy segment](bugs/verify-reports-damage-on-busy-segment.md)
- [`version_not_found` was answered in a store outage](bugs/version-not-found-in-outage.md)
- [A cut or missing part loaded although Hadoop's `.crc` file showed it](bugs/visible-export-damage.md)
- [A restore of the whole bucket reused version numbers](bugs/whole-bucket-restore.md)
- [Smaller scans starve an admitted wide export](bugs/wide-export-starves.md)
- [The store id survived a restore if a writer saw the emptied bucket](bugs/writer-keeps-store-id-through-restore.md)
- [zstd windows were outside the memory budget](bugs/zstd-window-memory.md)
