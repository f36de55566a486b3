package io.roost.storage.gc;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.LoadIndex;
import io.roost.storage.metadata.LoadKeyRange;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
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

  /** By segment, the version before which no key remains to be written. */
  private final Map<String, Long> completedVersions = new ConcurrentHashMap<>();

  LoadKeyWriter(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.retrier = environment.createRetrier();
    this.metadata = new MetadataReader(store, retrier);
  }

  /**
   * Extends the segment's {@link LoadKeyRange} toward {@code entry}'s version, and then toward 0.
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
    // A restored bucket can have the range of versions that it lost.
    LoadKeyRange range =
        stored
            .filter(
                keyed -> keyed.endVersion() <= metadata.readPointer(segment).pointer().getVersion())
            .orElse(new LoadKeyRange(endVersion, endVersion));
    while (range.firstVersion() > 0 || range.endVersion() < endVersion) {
      if (environment.time().nanoTime() - deadlineNanos > 0) {
        return;
      }
      long firstVersion =
          range.endVersion() < endVersion
              ? range.endVersion()
              : range.firstVersion() - VERSIONS_PER_STEP;
      writeStep(segment, firstVersion);
      range =
          new LoadKeyRange(
              Math.min(range.firstVersion(), firstVersion),
              Math.max(range.endVersion(), firstVersion + VERSIONS_PER_STEP));
      putObject(LoadKeyRange.getKey(segment), range.encode(LoadKeyRange.getKey(segment)));
    }
    completedVersions.put(segment, endVersion);
  }

  /** One step runs at a time, which bounds the requests in flight. */
  private synchronized void writeStep(String segment, long firstVersion) {
    environment.forEachInParallel(
        LongStream.range(Math.max(1, firstVersion), firstVersion + VERSIONS_PER_STEP)
            .boxed()
            .toList(),
        PARALLELISM,
        version ->
            metadata.findArchivedRecord(segment, version).stream()
                .flatMap(record -> CombinedLoads.splitRecord(record).stream())
                .forEach(load ->
                    putObject(
                        VersionRecord.getAdditionKey(segment, load.loadId()), load.encode())));
  }

  private void putObject(String key, byte[] content) {
    retrier.run(() -> store.put(key, content, WriteCondition.NONE));
  }
}
