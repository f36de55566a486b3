package io.roost.storage.admin;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.SegmentNames;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.evidence.PointerDamageException;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.LoadKeyRange;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds and repairs the faults of one segment's history. A backup that was copied during publishes
 * can lack any record or load key of that period, and can have some that its pointer lacks.
 *
 * <p>Invariant: the history is listed before any pointer that it is compared with is read, and both
 * keys of a version are written before it leaves the short history. A concurrent publish therefore
 * never looks like a fault.
 */
final class HistoryAudit {
  static final int PARALLELISM = 128;

  private static final int KEYS_PER_BATCH = 4096;

  /** A missing or wrong {@code key}, and the record that belongs there. */
  record Fault(String key, String description, VersionRecord expected) {}

  /** The intact record at a key, or else why there is none. */
  private record RecordRead(@Nullable VersionRecord record, String damage, boolean isCorrupt) {}

  private final MetadataReader metadata;
  private final StorageEnvironment environment;
  private final Semaphore requestPermits;
  private final String segment;
  private final NavigableSet<Long> listedVersions;

  /** Lists the segment's records. */
  HistoryAudit(
      MetadataReader metadata,
      StorageEnvironment environment,
      Semaphore requestPermits,
      String segment) {
    this.metadata = metadata;
    this.environment = environment;
    this.requestPermits = requestPermits;
    this.segment = segment;
    this.listedVersions = metadata.listArchivedVersions(segment);
  }

  /** Returns the names that have a history. It lists at most about one page of each. */
  static Set<String> listSegmentNames(ObjectStore store, StoreRetrier retrier) {
    Set<String> segments = new TreeSet<>();
    List<ObjectSummary> page = store.listFirstObjects(VersionRecord.PREFIX, "", retrier);
    while (!page.isEmpty()) {
      String lastKey = "";
      for (ObjectSummary object : page) {
        String[] parts = object.key().split("/", 3);
        lastKey = object.key();
        if (parts.length == 3 && SegmentNames.isValid(parts[1]) && parts[2].compareTo("~") < 0) {
          segments.add(parts[1]);
          lastKey = VersionRecord.PREFIX + parts[1] + "/~";
        }
      }
      page = store.listFirstObjects(VersionRecord.PREFIX, lastKey, retrier);
      if (page.isEmpty() && lastKey.endsWith("/~")) {
        // After "vip/~", MinIO may count the keys of "vip-2/" and return none. "vip0" avoids that,
        // but SeaweedFS, which lists "vip-2/" after "vip/", would skip them.
        page =
            store.listFirstObjects(VersionRecord.PREFIX, lastKey.replaceFirst("/~$", "0"), retrier);
      }
    }
    return segments;
  }

  /** Fails if any record names a version after that of {@code pointer}. */
  void checkPointer(Pointer pointer) {
    long lastVersion = listedVersions.isEmpty() ? 0 : listedVersions.getLast();
    if (lastVersion >= pointer.getNextVersion()) {
      throw new PointerDamageException(
          segment,
          "it is at version %d, but the history reaches version %d"
              .formatted(pointer.getVersion(), lastVersion));
    }
  }

  /** Returns whether the listing lacked a record of the short history of {@code pointer}. */
  boolean lacksRecentRecord(Pointer pointer) {
    return !pointer.history().stream()
        .map(VersionRecord::version)
        .allMatch(listedVersions::contains);
  }

  /**
   * Reads every version of {@code pointer}. The listeners are called concurrently.
   *
   * @param recordListener receives each version's record, or its replacement
   */
  void findFaults(
      Pointer pointer, Consumer<VersionRecord> recordListener, Consumer<Fault> faultListener) {
    // Read before the keys that it promises. A restored bucket can have the range of lost versions.
    LoadKeyRange keyed =
        LoadKeyRange.readRange(metadata, segment)
            .filter(range -> range.endVersion() <= pointer.getVersion())
            .orElse(new LoadKeyRange(0, 0));
    forEachWithPermit(
        pointer.gaps().streamVersions(0, pointer.getVersion()).boxed().toList(),
        version -> {
          VersionRecord record =
              pointer
                  .findRecord(version)
                  .orElseGet(() -> checkArchivedRecord(pointer, version, faultListener));
          boolean isKeyed = keyed.coversRange(new LoadKeyRange(version, version + 1));
          for (VersionRecord load : CombinedLoads.splitRecord(record)) {
            String key = VersionRecord.getAdditionKey(segment, load.loadId());
            findLoadKeyFault(key, load, isKeyed, pointer.gaps()).ifPresent(faultListener);
          }
          recordListener.accept(record);
        });
  }

  /** Returns the record of a version before the short history, or its replacement. */
  private VersionRecord checkArchivedRecord(
      Pointer pointer, long version, Consumer<Fault> faultListener) {
    String key = VersionRecord.getKey(segment, version);
    RecordRead read = readRecord(key);
    VersionRecord record = read.record();
    if (record == null) {
      record = VersionRecord.createLost(segment, version);
      faultListener.accept(new Fault(key, read.damage(), record));
    } else if (!record.isReconstructed()) {
      String loadKey = VersionRecord.getLoadKey(segment, record.loadId());
      findLoadKeyFault(loadKey, record, true, pointer.gaps()).ifPresent(faultListener);
    }
    return record;
  }

  /**
   * Returns whether there was a fault. A version that has lost both its keys becomes lost. {@code
   * recordListener} receives the resulting records.
   */
  boolean repairFaults(ObjectStore store, Pointer pointer, Consumer<VersionRecord> recordListener) {
    AtomicBoolean hasWritten = new AtomicBoolean();
    Map<Long, Fault> lostRecords = new ConcurrentSkipListMap<>();
    Consumer<Fault> repairer =
        fault -> {
          if (repairFault(store, fault)) {
            hasWritten.set(true);
          }
        };
    findFaults(
        pointer,
        recordListener,
        fault -> {
          if (fault.expected().isLost()) {
            lostRecords.put(fault.expected().version(), fault);
          } else {
            repairer.accept(fault);
          }
        });
    if (!lostRecords.isEmpty()) {
      forEachCopy(
          store,
          copy -> {
            Fault fault = lostRecords.remove(copy.version());
            if (fault != null) {
              recordListener.accept(copy);
              repairer.accept(new Fault(fault.key(), fault.description(), copy));
            }
          });
      forEachWithPermit(lostRecords.values(), this::checkMissing);
      forEachWithPermit(lostRecords.values(), repairer);
    }
    return hasWritten.get();
  }

  /**
   * Writes each missing record that a load key holds, unless all up to {@code lastVersion} were
   * listed.
   */
  void restoreCopiedRecords(ObjectStore store, long lastVersion) {
    if (listedVersions.size()
        >= Math.max(lastVersion, listedVersions.isEmpty() ? 0 : listedVersions.getLast())) {
      return;
    }
    StoreRetrier retrier = environment.createRetrier();
    forEachCopy(
        store,
        copy -> {
          if (!listedVersions.contains(copy.version())) {
            var _ = store.tryPut(copy.getKey(), copy.encode(), WriteCondition.IF_ABSENT, retrier);
          }
        });
  }

  /** Visits the record in each intact load key. */
  private void forEachCopy(ObjectStore store, Consumer<VersionRecord> visitor) {
    List<String> keys = new ArrayList<>();
    Runnable batchReader =
        () -> {
          forEachWithPermit(
              keys, key -> Optional.ofNullable(readRecord(key).record()).ifPresent(visitor));

          keys.clear();
        };
    store.forEachObject(
        VersionRecord.getLoadKeyPrefix(segment),
        environment.createRetrier(),
        object -> {
          keys.add(object.key());
          if (keys.size() == KEYS_PER_BATCH) {
            batchReader.run();
          }
        });
    batchReader.run();
  }

  /** A lost record undoes all earlier loads, which reads that fail verification must not cause. */
  private void checkMissing(Fault fault) {
    String key = fault.key();
    if (metadata.readObject(key, StoredObject::etag).isPresent()
        && readRecord(key).record() == null) {
      throw createUnreadableRecordError(fault.description());
    }
  }

  static RoostException createUnreadableRecordError(String description) {
    return new RoostException(
        ErrorCode.CORRUPT_DATA,
        description
            + ", and it has no intact copy; restore that key, or delete it to declare its version and the earlier load ids lost");
  }

  /** Never replaces an intact record of a version, even if reads are damaged in transit. */
  private boolean repairFault(ObjectStore store, Fault fault) {
    String key = fault.key();
    StoredObject stored = metadata.readObject(key, object -> object).orElse(null);
    if (stored != null
        && key.equals(fault.expected().getKey())
        && readRecord(key).record() != null) {
      return false;
    }
    var _ =
        store.tryPut(
            key,
            fault.expected().encode(),
            stored == null ? WriteCondition.IF_ABSENT : WriteCondition.ifMatch(stored.etag()),
            environment.createRetrier());
    return true;
  }

  /** {@code isRequired} is false for a key that a collector has yet to write. */
  private Optional<Fault> findLoadKeyFault(
      String key, VersionRecord record, boolean isRequired, VersionGaps gaps) {
    RecordRead read = readRecord(key);
    VersionRecord copy = read.record();
    if (copy == null) {
      return Optional.of(new Fault(key, read.damage(), record))
          .filter(_ -> isRequired || read.isCorrupt());
    }
    // A load id that was repeated while its key was missing has won a second version.
    boolean isValid =
        copy.version() == record.version()
            ? copy.equals(record)
            : Optional.ofNullable(readRecord(copy.getKey()).record())
                .filter(other -> !gaps.containsVersion(other.version()))
                .filter(other -> other.containsLoad(record.loadId()))
                .isPresent();
    // A restored bucket can have the key of a lost version, which the collector replaces.
    return isValid || !isRequired
        ? Optional.empty()
        : Optional.of(new Fault(key, key + " differs from " + record.getKey(), record));
  }

  private RecordRead readRecord(String key) {
    try {
      return new RecordRead(
          metadata
              .readObject(key, object -> VersionRecord.decode(key, object.content()))
              .orElse(null),
          key + " is missing",
          false);
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
        throw failure;
      }
      return new RecordRead(null, String.valueOf(failure.getMessage()), true);
    }
  }

  private <T> void forEachWithPermit(Collection<T> items, Consumer<T> action) {
    environment.forEachInParallel(
        items,
        PARALLELISM,
        item -> {
          requestPermits.acquireUninterruptibly();
          try {
            action.accept(item);
          } finally {
            requestPermits.release();
          }
        });
  }
}
