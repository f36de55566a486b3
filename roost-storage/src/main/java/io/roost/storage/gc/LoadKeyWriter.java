package io.roost.storage.gc;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.LoadIndex;
import io.roost.storage.metadata.LoadKeyAudit;
import io.roost.storage.metadata.LoadKeyRange;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/**
 * Gives combined load ids the permanent key that other load ids get from their publishers, before
 * the {@link LoadIndex} drops them from memory. Blocking and thread-safe. Every write is
 * idempotent, so any number of collectors may run it.
 */
final class LoadKeyWriter {
  private static final int VERSIONS_PER_STEP = 256;
  private static final int PARALLELISM = 128;

  /** No step starts later, so that a backlog delays no collection for long. */
  private static final Duration SEGMENT_TIME_LIMIT = Duration.ofMinutes(2);

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final StoreRetrier retrier;
  private final MetadataReader metadata;

  /** By segment, the version before which no key remains to be written or audited. */
  private final Map<String, Long> completedVersions = new ConcurrentHashMap<>();

  LoadKeyWriter(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.retrier = environment.createRetrier();
    this.metadata = new MetadataReader(store, retrier);
  }

  /**
   * Extends the segment's {@link LoadKeyRange} toward {@code entry}'s version, and then toward 0.
   * Its {@link LoadKeyAudit} follows.
   */
  void writeLoadKeys(CatalogEntry entry) {
    String segment = entry.segment();
    long endVersion = entry.version() - entry.version() % VERSIONS_PER_STEP;
    if (entry.isUnknown() || endVersion <= completedVersions.getOrDefault(segment, 0L)) {
      return;
    }
    Optional<LoadKeyRange> stored = LoadKeyRange.readRange(metadata, segment);
    if (stored.isEmpty()
        && retrier.call(() -> store.get(LoadIndex.getMarkerKey(segment))).isEmpty()) {
      completedVersions.put(segment, endVersion);
      return;
    }
    long deadlineNanos = environment.time().nanoTime() + SEGMENT_TIME_LIMIT.toNanos();
    // A restored bucket can have the ranges of versions that it lost.
    Optional<LoadKeyAudit> storedAudit = LoadKeyAudit.readAudit(metadata, segment);
    Pointer pointer = metadata.readPointer(segment).pointer();
    long pointerVersion = pointer.getVersion();
    LoadKeyRange initial =
        stored
            .filter(range -> range.endVersion() <= pointerVersion)
            .orElse(new LoadKeyRange(endVersion, endVersion));
    LoadKeyRange target = new LoadKeyRange(0, endVersion);
    String key = LoadKeyRange.getKey(segment);
    LoadKeyRange keyed =
        extendRange(
            initial,
            target,
            pointer.gaps(),
            deadlineNanos,
            (firstVersion, extended) -> {
              writeStep(segment, pointer.gaps(), firstVersion, false);
              putObject(key, extended.encode(key));
            });
    Instant storeTime = retrier.call(store::getStoreTime);
    LoadKeyAudit audit =
        storedAudit.filter(found -> found.confirmed().endVersion() <= pointerVersion).orElse(null);
    if (audit == null) {
      LoadKeyRange empty = new LoadKeyRange(initial.endVersion(), initial.endVersion());
      writeAudit(segment, new LoadKeyAudit(empty, keyed, storeTime));
    } else if (audit.confirmed().coversRange(target)) {
      completedVersions.put(segment, endVersion);
    } else if (!keyed.coversRange(audit.pending())
        || (audit.confirmed().coversRange(audit.pending()) && !keyed.equals(audit.pending()))) {
      writeAudit(segment, new LoadKeyAudit(audit.confirmed(), keyed, storeTime));
    } else if (Duration.between(audit.pendingTime(), storeTime).abs().compareTo(LoadKeyAudit.DELAY)
        >= 0) {
      var _ =
          extendRange(
              audit.confirmed(),
              audit.pending(),
              pointer.gaps(),
              environment.time().nanoTime() + SEGMENT_TIME_LIMIT.toNanos(),
              (firstVersion, extended) -> {
                writeStep(segment, pointer.gaps(), firstVersion, true);
                writeAudit(
                    segment, new LoadKeyAudit(extended, audit.pending(), audit.pendingTime()));
              });
    }
  }

  /**
   * Extends {@code initial} to the end of {@code target}, then to its start, until the deadline.
   *
   * @param step receives its first version, and the range that includes it
   */
  private LoadKeyRange extendRange(
      LoadKeyRange initial,
      LoadKeyRange target,
      VersionGaps gaps,
      long deadlineNanos,
      BiConsumer<Long, LoadKeyRange> step) {
    LoadKeyRange range = initial;
    while (!range.coversRange(target) && environment.time().nanoTime() - deadlineNanos <= 0) {
      long nextVersion =
          range.endVersion() < target.endVersion()
              ? Math.min(gaps.roundUp(range.endVersion()), target.endVersion() - 1)
              : Math.max(gaps.getPredecessor(range.firstVersion()), target.firstVersion());
      long firstVersion = nextVersion - nextVersion % VERSIONS_PER_STEP;
      range =
          new LoadKeyRange(
              Math.min(range.firstVersion(), firstVersion),
              Math.max(range.endVersion(), firstVersion + VERSIONS_PER_STEP));
      step.accept(firstVersion, range);
    }
    return range;
  }

  private void writeAudit(String segment, LoadKeyAudit audit) {
    String key = LoadKeyAudit.getKey(segment);
    putObject(key, audit.encode(key));
  }

  /**
   * One step runs at a time, which bounds the requests in flight. A version in {@code gaps} may
   * have a record, whose load ids a replay has used for later versions.
   */
  private synchronized void writeStep(
      String segment, VersionGaps gaps, long firstVersion, boolean isAudit) {
    environment.forEachInParallel(
        LongStream.range(Math.max(1, firstVersion), firstVersion + VERSIONS_PER_STEP)
            .filter(version -> !gaps.containsVersion(version))
            .boxed()
            .toList(),
        PARALLELISM,
        version ->
            metadata.findArchivedRecord(segment, version).stream()
                .flatMap(record -> CombinedLoads.splitRecord(record).stream())
                .forEach(load -> {
                  String key = VersionRecord.getAdditionKey(segment, load.loadId());
                  if (!isAudit
                      || retrier
                          .call(() -> store.get(key))
                          .filter(object -> Arrays.equals(object.content(), load.encode()))
                          .isEmpty()) {
                    putObject(key, load.encode());
                  }
                }));
  }

  private void putObject(String key, byte[] content) {
    retrier.run(() -> store.put(key, content, WriteCondition.NONE));
  }
}
