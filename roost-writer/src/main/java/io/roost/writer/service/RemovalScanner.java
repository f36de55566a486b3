package io.roost.writer.service;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.store.ObjectStore;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Searches a segment's history for a removal of given ids. Blocking and thread-safe.
 *
 * <p>After a stall or a crash, thousands of additions search the same versions. Searches from one
 * pointer therefore share their reads.
 */
final class RemovalScanner {
  /** More versions than a segment gets within a marker's lifetime. */
  private static final int MAX_VERSION_COUNT = 1 << 16;

  private static final int READ_PARALLELISM = 32;
  private static final int MAX_CACHED_POINTER_COUNT = 8;
  private static final int MAX_CACHED_ID_COUNT = 256;

  /** A restored store reuses version numbers, so the load id is part of the key. */
  private record HistoryKey(String segment, long version, String loadId) {}

  /** By version, its removed ids. They are empty if it may have removed any id. */
  private record Removals(Map<Long, CompletableFuture<Optional<int[]>>> reads) {}

  private final MetadataReader metadata;

  /** In order of last use. Guarded by {@code this}. */
  private final LinkedHashMap<HistoryKey, Removals> cache = new LinkedHashMap<>();

  RemovalScanner(ObjectStore store) {
    this.metadata = new MetadataReader(store, StorageEnvironment.SYSTEM.createRetrier());
  }

  /** Returns whether a version after {@code startVersion} may have removed one of {@code ids}. */
  boolean mayHaveRemoved(Pointer pointer, long startVersion, IdSet ids) {
    if (startVersion >= pointer.getVersion()) {
      return false;
    }
    if (pointer.gaps().countVersions(startVersion, pointer.getVersion()) > MAX_VERSION_COUNT) {
      return true;
    }
    Removals removals = getRemovals(pointer);
    SegmentObject encoded = IdUpdate.encodeIds(ids);
    var isFound = new AtomicBoolean();
    StorageEnvironment.SYSTEM.forEachInParallel(
        pointer.gaps().streamVersions(startVersion, pointer.getVersion()).boxed().toList(),
        READ_PARALLELISM,
        version -> {
          if (!isFound.get()
              && readShared(removals, pointer, version)
                  .map(removed -> Arrays.stream(removed).anyMatch(encoded::contains))
                  .orElse(true)) {
            isFound.set(true);
          }
        });
    return isFound.get();
  }

  private synchronized Removals getRemovals(Pointer pointer) {
    var key =
        new HistoryKey(
            pointer.segment(), pointer.getVersion(), pointer.history().getLast().loadId());
    Removals removals = cache.computeIfAbsent(key, _ -> new Removals(new ConcurrentHashMap<>()));
    cache.putLast(key, removals);
    if (cache.size() > MAX_CACHED_POINTER_COUNT) {
      cache.pollFirstEntry();
    }
    return removals;
  }

  /** Keeps neither a failure nor a large result. */
  private Optional<int[]> readShared(Removals removals, Pointer pointer, long version) {
    var candidate = new CompletableFuture<Optional<int[]>>();
    CompletableFuture<Optional<int[]>> read = removals.reads().putIfAbsent(version, candidate);
    if (read == null) {
      read = candidate.completeAsync(() -> readRemovedIds(pointer, version), Runnable::run);
      if (read.isCompletedExceptionally()
          || read.join().filter(ids -> ids.length > MAX_CACHED_ID_COUNT).isPresent()) {
        removals.reads().remove(version);
      }
    }
    StorageEnvironment.joinFuture(read);
    return read.join();
  }

  private Optional<int[]> readRemovedIds(Pointer pointer, long version) {
    VersionRecord record = metadata.readRecordOrLost(pointer, version);
    if (VersionKind.OVERWRITE.matchesRecord(record)) {
      return Optional.empty();
    }
    return VersionKind.isPureAddition(record)
        ? Optional.of(new int[0])
        : UpdateIds.readRemovedIds(metadata, record);
  }
}
