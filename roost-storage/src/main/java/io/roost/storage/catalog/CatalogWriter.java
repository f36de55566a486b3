package io.roost.storage.catalog;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.CatalogWitness;
import io.roost.storage.metadata.ChangeLog;
import io.roost.storage.metadata.ChangeLog.Change;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.SnapshotEncoder;
import io.roost.storage.metadata.SnapshotReference;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.UploadStream;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operations that change the catalog. Blocking and thread-safe; any number of processes may run
 * them at once, and any may stall or die at any step.
 *
 * <p>A snapshot is installed only under the incarnation and epoch in its key. The collector raises
 * the epoch before it deletes an uninstalled snapshot, so a stalled compactor cannot install a
 * deleted one. A rebuild scans the pointers only after it has seen the rebuilding head: a version
 * acknowledged under an earlier incarnation is then in the scan, and a later one is in the log.
 */
public final class CatalogWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogWriter.class);

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final MetadataReader metadata;
  private final HeadUpdater updater;

  /** The position that {@link #repairHead} last saw. */
  private volatile @Nullable HeadGuard lastPosition;

  public CatalogWriter(ObjectStore store, StorageEnvironment environment) {
    this.store = ConditionCheckingStore.wrapStore(store, environment);
    this.environment = environment;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.updater = new HeadUpdater(this.store, environment);
  }

  /** Returns a head, just written or read, that shows each committed entry or a newer version. */
  public CatalogHead announceEntries(Collection<CatalogEntry> entries) {
    return announceEntries(() -> entries);
  }

  /** As above, for entries that may grow each time that another process wins the head. */
  CatalogHead announceEntries(Supplier<Collection<CatalogEntry>> entrySource) {
    return updater.announceEntries(
        entrySource,
        (head, entries, hinted) -> {
          CatalogHead next = appendEntries(head, entries);
          return next.equals(head) ? head : appendEntries(next, hinted);
        });
  }

  /** Starts a new incarnation and fills it from the pointers. Returns the resulting head. */
  public CatalogHead rebuildCatalog() {
    CatalogTable.preserveEvidence(store, environment);
    return restartIncarnation(updater.updateHead(head -> head).incarnation());
  }

  /**
   * Gives a restored store its first catalog without scanning the pointers.
   *
   * @param isCurrent whether nothing has been published since {@code entries}, which are in name
   *     order
   */
  public void createCatalog(Collection<CatalogEntry> entries, BooleanSupplier isCurrent) {
    CatalogHead head = updater.updateHead(current -> current);
    if (head.isRebuilding() && isCurrent.getAsBoolean()) {
      var _ = installSnapshot(head, entries::forEach);
    }
  }

  /** Returns whether {@link #writeSnapshot} is worth its cost. */
  public boolean isSnapshotDue(CatalogHead head) {
    return CompactionPolicy.isSnapshotDue(head, getEpochSecond());
  }

  /**
   * Compacts {@code head}'s log into a new snapshot, or finishes its rebuild. Returns the latest
   * head, which lacks the new snapshot if another process interfered.
   */
  public CatalogHead writeSnapshot(CatalogHead head) {
    SnapshotReference snapshot = head.snapshot();
    if (snapshot == null) {
      return finishRebuild(head);
    }
    try {
      return installSnapshot(head, sink -> mergeLog(snapshot, head.log(), sink));
    } catch (RoostException failure) {
      return recoverFromSnapshotFailure(head, failure);
    }
  }

  /** Rebuilds the catalog if it is missing, damaged or unfinished. */
  public void repairCatalog() {
    CatalogHead head = updater.updateHead(current -> current);
    SnapshotReference snapshot = head.snapshot();
    if (snapshot == null) {
      finishRebuild(head);
      return;
    }
    try {
      metadata.readSnapshot(snapshot, _ -> {});
    } catch (RoostException failure) {
      recoverFromSnapshotFailure(head, failure);
    }
  }

  /** Ensures that no snapshot of {@code head}'s incarnation and epoch is installed from now on. */
  public CatalogHead fenceSnapshots(CatalogHead head) {
    return updater.updateHead(
        current -> hasSameEpoch(current, head) ? current.withNextEpoch() : current);
  }

  /**
   * Ensures that no stalled write can undo {@code head}'s changes. Returns the latest head known,
   * or empty if one may have.
   */
  public Optional<CatalogHead> confirmHead(CatalogHead head) {
    return Optional.of(updater.updateHead(current -> current)).filter(HeadGuard.of(head)::accepts);
  }

  /**
   * Replaces a missing, corrupt or undone head, and finishes a rebuild unless another process is
   * doing so. It records the head's position as the {@link CatalogWitness}.
   */
  public void repairHead() {
    HeadGuard known = lastPosition;
    Optional<HeadGuard> witnessed =
        known == null ? CatalogWitness.readPosition(store) : Optional.of(known);
    CatalogHead head = updater.updateHead(current -> current);
    if (witnessed.isPresent() && CatalogWitness.isUndone(witnessed.get(), head)) {
      LOGGER.warn(
          "Starting a catalog rebuild: {} was put back together with its guard", CatalogHead.KEY);
      head = updater.replaceIncarnation(head.incarnation());
    }
    HeadGuard position = HeadGuard.of(head);
    if (!position.equals(known)) {
      lastPosition = position;
      CatalogWitness.writePosition(store, position);
    }
    if (head.isRebuilding()) {
      claimRebuild(head);
    }
  }

  /** Finishes the rebuild of {@code head} unless another process is doing so. */
  void claimRebuild(CatalogHead head) {
    RebuildLease lease = new RebuildLease(store, environment, head.incarnation());
    if (!lease.tryAcquire()) {
      return;
    }
    // The previous holder may have released the lease because it has finished.
    CatalogHead latest = updater.updateHead(current -> current);
    if (latest.isRebuilding()) {
      finishRebuild(latest, lease);
    } else {
      lease.release();
    }
  }

  /** Returns whether {@code failure} of a catalog read means a corrupt head or a bad snapshot. */
  public static boolean isCatalogDamage(RoostException failure) {
    return failure.getCode() == ErrorCode.CORRUPT_DATA
        || (failure instanceof StoreException error
            && error.getKind() == StoreException.Kind.NOT_FOUND);
  }

  /**
   * Handles a failed read of {@code head}'s snapshot. If it is corrupt or missing although the head
   * still names it, rebuilds the catalog. Returns the latest head, or rethrows any other failure.
   */
  private CatalogHead recoverFromSnapshotFailure(CatalogHead head, RoostException failure) {
    if (!isCatalogDamage(failure)) {
      throw failure;
    }
    CatalogHead latest = updater.updateHead(current -> current);
    if (!Objects.equals(latest.snapshot(), head.snapshot())) {
      return latest;
    }
    LOGGER.warn("Starting a catalog rebuild: {}", failure.getMessage());
    return restartIncarnation(head.incarnation());
  }

  private CatalogHead appendEntries(CatalogHead head, Collection<CatalogEntry> entries) {
    Map<String, CatalogEntry> missing = new LinkedHashMap<>();
    entries.forEach(entry -> missing.merge(entry.segment(), entry, CatalogEntry::selectNewer));
    for (Change change : head.log().changes()) {
      CatalogEntry entry = missing.get(change.entry().segment());
      if (entry != null && entry.version() <= change.entry().version()) {
        missing.remove(entry.segment());
      }
    }
    if (missing.isEmpty()) {
      return head;
    }
    long epochSecond = getEpochSecond();
    List<Change> changes =
        missing.values().stream().map(entry -> new Change(entry, epochSecond)).toList();
    return CompactionPolicy.trimLog(head.withLog(head.log().withAppended(changes)), epochSecond);
  }

  private CatalogHead restartIncarnation(long oldIncarnation) {
    CatalogHead head = updater.replaceIncarnation(oldIncarnation);
    return head.isRebuilding() ? finishRebuild(head) : head;
  }

  private CatalogHead finishRebuild(CatalogHead head) {
    return finishRebuild(head, new RebuildLease(store, environment, head.incarnation()));
  }

  private CatalogHead finishRebuild(CatalogHead head, RebuildLease lease) {
    CatalogHead latest =
        installSnapshot(
            head, CatalogTable.scanPointers(metadata, environment, lease::renewIfDue)::forEach);
    lease.release();
    return latest;
  }

  private void mergeLog(SnapshotReference snapshot, ChangeLog log, Consumer<CatalogEntry> sink) {
    NavigableMap<String, CatalogEntry> changed = new TreeMap<>();
    for (Change change : log.getChangesAfter(snapshot.sequence())) {
      changed.merge(change.entry().segment(), change.entry(), CatalogEntry::selectNewer);
    }
    metadata.readSnapshot(
        snapshot,
        entry -> {
          changed.merge(entry.segment(), entry, CatalogEntry::selectNewer);
          Map<String, CatalogEntry> completed = changed.headMap(entry.segment(), true);
          completed.values().forEach(sink);
          completed.clear();
        });
    changed.values().forEach(sink);
  }

  /** Uploads the entries of {@code source}, which cover all changes of {@code head}. */
  private CatalogHead installSnapshot(CatalogHead head, Consumer<Consumer<CatalogEntry>> source) {
    long nonce = environment.random().nextLong();
    String key = SnapshotReference.getKey(head.incarnation(), head.epoch(), nonce);
    SnapshotReference snapshot;
    try (UploadStream upload = new UploadStream(store, key, environment.createRetrier())) {
      SnapshotEncoder encoder = new SnapshotEncoder(nonce, upload::write);
      source.accept(encoder::addEntry);
      snapshot =
          new SnapshotReference(
              head.incarnation(), head.epoch(), nonce, head.log().getSequence(), encoder.finish());
      upload.complete();
    }
    // Requiring an unchanged snapshot also keeps a second rebuild's scan out of a finished catalog,
    // where it could add entries that followers of the log never see. The log must continue head's:
    // where If-Match creates a deleted head, other changes can hold the same sequence numbers.
    return updater.updateHead(current ->
        hasSameEpoch(current, head)
                && Objects.equals(current.snapshot(), head.snapshot())
                && HeadGuard.of(head).accepts(current)
            ? CompactionPolicy.trimLog(current.withSnapshot(snapshot), getEpochSecond())
            : current);
  }

  private static boolean hasSameEpoch(CatalogHead first, CatalogHead second) {
    return first.incarnation() == second.incarnation() && first.epoch() == second.epoch();
  }

  private long getEpochSecond() {
    return Math.max(0, environment.time().currentTimeMillis() / 1000);
  }
}
