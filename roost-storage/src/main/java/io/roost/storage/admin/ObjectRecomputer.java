package io.roost.storage.admin;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.IdSetBuilder;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectLoader;
import io.roost.storage.ObjectUploader;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.evidence.SegmentListing;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * Writes the object of a segment's latest version again, from an intact version and the recorded
 * updates since. Not thread-safe.
 *
 * <p>Invariant: it writes only bytes that have the checksum in the version's record. So it changes
 * no version and undoes no load, and needs no proof that the stored object is damaged.
 */
final class ObjectRecomputer {
  private static final int WINDOW_LENGTH = 128;

  private final ObjectStore store;
  private final ObjectStore objectStore;
  private final StorageEnvironment environment;
  private final MetadataReader metadata;
  private final String segment;
  private final BackupSource backup;
  private final Pointer pointer;
  private final NavigableSet<Long> versions;
  private final VersionGaps gaps;
  private final Map<Long, Optional<VersionRecord>> window = new ConcurrentHashMap<>();

  /** {@code objectStore} is a view of {@code store} that reports unreadable objects as corrupt. */
  ObjectRecomputer(
      ObjectStore store,
      ObjectStore objectStore,
      StorageEnvironment environment,
      String segment,
      BackupSource backup) {
    this.store = store;
    this.environment = environment;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.segment = segment;
    this.backup = backup;
    this.objectStore = objectStore;
    this.pointer =
        MetadataReader.ignoreCorruption(() -> metadata.readPointer(segment).pointer())
            .orElseGet(() -> Pointer.createInitial(segment));
    this.versions = metadata.listArchivedVersions(segment);
    pointer.history().forEach(record -> versions.add(record.version()));
    versions.removeAll(versions.stream().filter(this::isGapStart).toList());
    this.gaps = pointer.gaps().withInferredGaps(versions);
  }

  /** The first number of a gap has a record too, which must not count as a used version. */
  private boolean isGapStart(long version) {
    Long successor = versions.higher(version);
    return successor != null
        && VersionGaps.mayBeSkipped(version, successor)
        && findArchivedRecord(version).filter(VersionRecord::isSkipped).isPresent();
  }

  /** Returns whether the latest version's object was unreadable, and has been written again. */
  boolean recomputeLatestObject(CatalogEntry announced) {
    VersionRecord latest = versions.isEmpty() ? null : findRecord(versions.getLast()).orElse(null);
    SegmentVersion data = latest == null ? null : latest.data();
    var verifier = new ObjectVerifier(objectStore, environment);
    if (latest == null || data == null || !verifier.isUnreadable(data)) {
      return false;
    }
    // Without a catalog, a missing object can be the only evidence that its version was replaced.
    SegmentListing listing = SegmentListing.listSegment(metadata, segment);
    if (listing.provesReplacement(data.version(), data, gaps, announced)
        || (latest.mayHaveUnrecordedSuccessor() && announced.version() != data.version())) {
      return false;
    }
    IdSet ids = ignoreUnavailable(() -> computeIds(latest, listing)).orElse(null);
    if (ids == null || !ObjectUploader.computeDescriptor(ids).equals(data.object())) {
      return false;
    }
    var key = new ObjectKey(segment, data.version(), data.epoch(), data.nonce());
    var _ = ObjectUploader.uploadObject(store, environment.createRetrier(), key, ids);
    if (verifier.isUnreadable(data)) {
      throw new RoostException(
          ErrorCode.STORE_UNAVAILABLE,
          key.format()
              + " was written again, but its reads still fail, so they are damaged in transit");
    }
    return true;
  }

  /** Follows the parents of {@code latest} to one whose ids are available. */
  private Optional<IdSet> computeIds(VersionRecord latest, SegmentListing listing) {
    Set<String> storedKeys =
        listing.objects().stream().map(ObjectKey::format).collect(Collectors.toSet());
    Deque<Long> updates = new ArrayDeque<>();
    VersionRecord record = latest;
    while (true) {
      SegmentVersion data = record.data();
      if (data == null) {
        return applyUpdates(IdSet.of(), updates);
      }
      Optional<SegmentObject> base =
          Optional.of(data)
              .filter(_ -> data.version() < latest.version())
              .filter(_ -> storedKeys.contains(data.getObjectKey()))
              .flatMap(this::loadObject)
              .or(() -> backup.loadObject(data));
      if (base.isPresent()) {
        return applyUpdates(base.get(), updates);
      }
      int updateCount = updates.size();
      long parentVersion = collectUpdates(record, updates);
      boolean isCopy = updates.size() == updateCount;
      if (parentVersion == 0) {
        return isCopy ? Optional.empty() : applyUpdates(IdSet.of(), updates);
      }
      VersionRecord parent = findRecord(parentVersion).orElse(null);
      if (parent == null || (isCopy && !hasContent(parent, data))) {
        return Optional.empty();
      }
      record = parent;
    }
  }

  private static boolean hasContent(VersionRecord record, SegmentVersion expected) {
    SegmentVersion data = record.data();
    return data != null && data.object().equals(expected.object());
  }

  /** Prepends the updates that lead to {@code record} from its parent, and returns that version. */
  private long collectUpdates(VersionRecord record, Deque<Long> updates) {
    long predecessor = gaps.getPredecessor(record.version());
    if (!VersionKind.OVERWRITE.matchesRecord(record)) {
      updates.addFirst(record.version());
      return predecessor;
    }
    for (long version = predecessor;
        version > 0 && VersionKind.isReapplied(record, version);
        version = gaps.getPredecessor(version)) {
      updates.addFirst(version);
    }
    long target = VersionKind.findRollbackTarget(record).orElse(0);
    if (target > 0) {
      return target;
    }
    // The numbers between a repair's version and its source have no content.
    return ObjectKey.parse(record.notes().getOrDefault(PointerRepairer.COPY_NOTE, ""))
        .map(ObjectKey::version)
        .filter(source -> source < record.version())
        .orElse(predecessor);
  }

  private Optional<IdSet> applyUpdates(IdSet base, Deque<Long> updates) {
    var ids = new IdSetBuilder();
    try {
      ids.addAll(base);
      for (List<Long> batch :
          updates.stream().gather(Gatherers.windowFixed(WINDOW_LENGTH)).toList()) {
        Map<Long, UpdateIds> batchIds = new ConcurrentHashMap<>();
        environment.forEachInParallel(
            batch,
            WINDOW_LENGTH,
            version ->
                readRecord(version)
                    .filter(record -> !record.isDeleted())
                    .ifPresent(
                        record -> batchIds.put(version, UpdateIds.readIds(metadata, record))));
        for (long version : batch) {
          UpdateIds update = batchIds.get(version);
          if (update == null || update.added().isEmpty() || update.removed().isEmpty()) {
            return Optional.empty();
          }
          ids.addAll(IdSet.of(update.added().get()));
          ids.removeAll(IdSet.of(update.removed().get()));
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return Optional.of(ids.build());
  }

  private Optional<SegmentObject> loadObject(SegmentVersion data) {
    return ignoreUnavailable(
        () -> Optional.of(new ObjectLoader(objectStore, environment).loadObject(data)));
  }

  /** Returns empty if {@code read} needs data that is corrupt or has been collected. */
  private static <T> Optional<T> ignoreUnavailable(Supplier<Optional<T>> read) {
    try {
      return read.get();
    } catch (RoostException failure) {
      return switch (failure.getCode()) {
        case CORRUPT_DATA, VERSION_EXPIRED -> Optional.empty();
        default -> throw failure;
      };
    }
  }

  /** Reads ahead toward the first version, by twice as many records each time. */
  private Optional<VersionRecord> findRecord(long version) {
    if (!window.containsKey(version)) {
      int length = Math.clamp(2L * window.size(), 1, WINDOW_LENGTH);
      window.clear();
      environment.forEachInParallel(
          LongStream.iterate(version, earlier -> earlier > 0, gaps::getPredecessor)
              .limit(length)
              .boxed()
              .toList(),
          WINDOW_LENGTH,
          earlier -> window.put(earlier, readRecord(earlier)));
    }
    return window.getOrDefault(version, Optional.empty());
  }

  /** The history has precedence over the pointer, as in {@link RepairPlan}. */
  private Optional<VersionRecord> readRecord(long version) {
    return findArchivedRecord(version)
        .or(() -> pointer.findRecord(version))
        .filter(record -> !record.isLost());
  }

  private Optional<VersionRecord> findArchivedRecord(long version) {
    return MetadataReader.ignoreCorruption(() -> metadata.findArchivedRecord(segment, version))
        .flatMap(Function.identity());
  }
}
