package io.roost.storage.gc;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.IdIndex;
import io.roost.storage.metadata.IdIndexBlock;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.UpdateMarker;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Writes the missing blocks of an {@link IdIndex}. Blocking and thread-safe. A block depends only
 * on archived versions, so any number of collectors may write it.
 */
final class IdIndexWriter {
  /** No block starts later, so that a backlog delays no collection for long. */
  private static final Duration SEGMENT_TIME_LIMIT = Duration.ofMinutes(2);

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final StoreRetrier retrier;
  private final MetadataReader metadata;

  /** By segment, the version before which no block remains to be written. */
  private final Map<String, Long> completedVersions = new ConcurrentHashMap<>();

  IdIndexWriter(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.retrier = environment.createRetrier();
    this.metadata = new MetadataReader(store, retrier);
  }

  void writeBlocks(CatalogEntry entry) {
    String segment = entry.segment();
    if (entry.isUnknown()
        || getEndVersion(entry.version()) <= completedVersions.getOrDefault(segment, 0L)) {
      return;
    }
    Pointer pointer = metadata.readPointer(segment).pointer();
    long endVersion = getEndVersion(Math.min(entry.version(), pointer.getVersion()));
    if (UpdateIds.listFirstObjects(store, retrier, segment).isEmpty()
        || writeMissingBlocks(pointer, endVersion)) {
      completedVersions.put(segment, endVersion);
    }
  }

  /** Leaves out the short history, which a restored copy of a pointer can contradict. */
  private static long getEndVersion(long version) {
    return (version + 1 - Pointer.MAX_HISTORY_LENGTH) & -IdIndexBlock.MAX_VERSION_COUNT;
  }

  /** Returns false if it reached the time limit. */
  private boolean writeMissingBlocks(Pointer pointer, long endVersion) {
    long deadlineNanos = environment.time().nanoTime() + SEGMENT_TIME_LIMIT.toNanos();
    var index = new IdIndex(store, environment, pointer);
    long firstVersion = UpdateMarker.FIRST_KEPT.readVersion(metadata, pointer.segment());
    for (IdIndex.Span span : index.listSpans(firstVersion).reversed()) {
      if (environment.time().nanoTime() - deadlineNanos > 0) {
        return false;
      }
      if (span.block() == null && span.lastVersion() < endVersion) {
        writeSpan(index, span);
      }
    }
    return true;
  }

  /** One span runs at a time, which bounds the memory and the requests in flight. */
  private synchronized void writeSpan(IdIndex index, IdIndex.Span span) {
    index.readVersions(
        index.listVersions(span),
        versions -> {
          IdIndexBlock.Content block = IdIndexBlock.encodeBlock(versions);
          retrier.run(() -> store.put(block.key(), block.bytes(), WriteCondition.NONE));
          // An expiry raises the marker before it lists the blocks, so it may have missed this one.
          VersionRecord first = versions.getFirst().record();
          if (first.version() < UpdateMarker.FIRST_KEPT.readVersion(metadata, first.segment())) {
            retrier.run(() -> store.delete(block.key()));
          }
          return true;
        });
  }
}
