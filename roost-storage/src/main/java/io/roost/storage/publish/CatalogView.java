package io.roost.storage.publish;

import io.roost.protocol.RoostException;
import io.roost.storage.SingleFlight;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogFollower;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.CatalogTail;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.MetadataReader;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A publisher's copy of the catalog. Thread-safe; concurrent loads share one read of the head.
 *
 * <p>It keeps one segment's entry until another is requested, so the heap of a process that
 * publishes one segment does not grow with the catalog.
 */
final class CatalogView {
  /**
   * The entries of one snapshot and the log that continues it.
   *
   * @param onlySegment the segment whose entries are kept, or null for all
   */
  private record Table(
      @Nullable String onlySegment, CatalogFollower follower, Map<String, CatalogEntry> entries) {
    boolean coversSegment(String segment) {
      return onlySegment == null || onlySegment.equals(segment);
    }

    void addEntry(CatalogEntry entry) {
      if (coversSegment(entry.segment())) {
        entries.merge(entry.segment(), entry, CatalogEntry::selectNewer);
      }
    }
  }

  private final MetadataReader metadata;
  private final Executor executor;
  private final SingleFlight refresh = new SingleFlight();

  /** Null while the catalog is missing, corrupt or being rebuilt. */
  private volatile @Nullable Table table;

  CatalogView(MetadataReader metadata, Executor executor) {
    this.executor = executor;
    this.metadata = metadata;
  }

  /** Returns the entry of {@code segment}, which is unknown if there is no complete catalog. */
  CatalogEntry readEntry(String segment) {
    while (true) {
      refresh.runOrJoin(() -> table = readTable(segment).orElse(null));
      Table current = table;
      if (current == null) {
        return CatalogEntry.createUnknown(segment);
      }
      if (current.coversSegment(segment)) {
        return current.entries().getOrDefault(segment, CatalogEntry.createAbsent(segment));
      }
    }
  }

  /** As {@link #readEntry}, from a read that starts after this call. */
  CatalogEntry readLatestEntry(String segment) {
    refresh.awaitActiveRun();
    return readEntry(segment);
  }

  private Optional<Table> readTable(String segment) {
    Table current = table;
    if (current != null && current.coversSegment(segment) && followTail(current)) {
      return Optional.of(current);
    }
    try {
      return metadata
          .beginHeadTransaction()
          .readHeadAndGuard(executor)
          .filter(head -> !head.isRebuilding())
          .map(head -> advanceTable(head, segment));
    } catch (RoostException failure) {
      if (!CatalogWriter.isCatalogDamage(failure)) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  /** Returns false if the head must be read. */
  private boolean followTail(Table current) {
    if (!current.follower().expectsTail()) {
      return false;
    }
    CompletableFuture<Optional<CatalogTail>> tail =
        CompletableFuture.supplyAsync(
                () ->
                    metadata.readObject(
                        CatalogTail.KEY, read -> CatalogTail.decode(read.content())),
                executor)
            .exceptionally(_ -> Optional.empty());
    HeadGuard guard = metadata.beginHeadTransaction().readGuard();
    return tail.join()
        .filter(read -> guard != null && current.follower().advance(guard, read, current::addEntry))
        .isPresent();
  }

  private Table advanceTable(CatalogHead head, String segment) {
    Table next = table;
    if (next == null || !next.coversSegment(segment) || next.follower().needsSnapshot(head)) {
      String onlySegment = next == null || segment.equals(next.onlySegment()) ? segment : null;
      next = new Table(onlySegment, new CatalogFollower(metadata), new ConcurrentHashMap<>());
    }
    next.follower().advance(head, next::addEntry);
    return next;
  }
}
