package io.roost.storage.admin;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.BufferLimiter;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.evidence.SegmentListing;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.LoadIndex;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Verifies a segment's pointer, current object and history. Thread-safe; it writes nothing. */
final class SegmentVerifier {
  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final MetadataReader metadata;
  private final PointerVerifier pointerVerifier;
  private final ObjectVerifier objectVerifier;
  private final Semaphore scanPermits = HistoryLinks.createScanPermits();
  private final BufferLimiter buffers = new BufferLimiter();

  SegmentVerifier(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.pointerVerifier = new PointerVerifier(metadata, environment.executor());
    this.objectVerifier = new ObjectVerifier(store, environment);
  }

  /**
   * Returns the number of bytes verified. Throws if the pointer is damaged; other damage goes to
   * {@code errors}, so that the object's does not hide the history's.
   *
   * @param entry the catalog's entry, as for {@link PointerVerifier#readPointer}
   * @param isRequired whether a segment that never existed is an error
   */
  long verifySegment(
      CatalogEntry entry, boolean isRequired, Consumer<String> errors, Consumer<String> warnings) {
    String segment = entry.segment();
    HistoryAudit audit = new HistoryAudit(metadata, environment, scanPermits, segment);
    while (true) {
      VerifiedPointer verified =
          pointerVerifier.readPointer(segment, () -> entry, PointerVerifier.Scope.ALL);
      Pointer pointer = verified.getPointer();
      audit.checkPointer(pointer);
      if (verified.stored().isMissing() && isRequired) {
        throw new RoostException(ErrorCode.SEGMENT_NOT_FOUND, "it does not exist");
      }
      long byteCount = 0;
      try {
        byteCount = verifyObject(pointer);
      } catch (RoostException failure) {
        if (failure.getCode() == ErrorCode.VERSION_EXPIRED) {
          continue; // The version was replaced and collected since the pointer was read.
        }
        if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
          throw failure;
        }
        errors.accept("%s; run `roost repair %s`".formatted(failure.getMessage(), segment));
      }
      verifyHistory(audit, pointer, errors, warnings);
      if (pointer.getVersion() > 0 && !verified.areSettingsRecorded()) {
        warnings.accept(PointerSettings.getKey(segment) + " is missing or old; gc writes it");
      }
      reportUnrecordedVersions(pointer, warnings);
      if (entry.version() < pointer.getVersion()) {
        warnings.accept(segment + "@" + pointer.getVersion() + " is not in the catalog yet");
      }
      return byteCount;
    }
  }

  private long verifyObject(Pointer pointer) {
    SegmentVersion data = pointer.getData();
    if (data == null) {
      return 0;
    }
    objectVerifier.verifyObject(data);
    return data.object().length();
  }

  private void reportUnrecordedVersions(Pointer pointer, Consumer<String> warnings) {
    if (pointer.history().stream().noneMatch(VersionRecord::mayHaveUnrecordedSuccessor)) {
      return;
    }
    for (ObjectKey key : SegmentListing.listSegment(metadata, pointer.segment()).objects()) {
      if (SegmentListing.mayBeUnrecordedVersion(key, pointer)) {
        warnings.accept(
            "%s is an unfinished load or, if the pointer was restored, a version of release f3adcc0; `roost repair %s --object KEY` publishes it"
                .formatted(key.format(), pointer.segment()));
      }
    }
  }

  private void verifyHistory(
      HistoryAudit audit, Pointer pointer, Consumer<String> errors, Consumer<String> warnings) {
    var primaryKeys = new PrimaryKeyAudit(store, environment, buffers, pointer.segment());
    AtomicBoolean hasCombinedLoads = new AtomicBoolean();
    Consumer<VersionRecord> recordListener =
        record -> {
          primaryKeys.checkRecord(record);
          if (record.notes().containsKey(CombinedLoads.NOTE)) {
            hasCombinedLoads.set(true);
          }
        };
    NavigableSet<String> faults = new ConcurrentSkipListSet<>();
    audit.findFaults(pointer, recordListener, fault -> faults.add(fault.description()));
    primaryKeys.checkListedKeys(pointer.settings().aborts());
    faults.addAll(primaryKeys.describeFaults());
    if (!faults.isEmpty()) {
      errors.accept(
          "%s (damaged keys in the history: %d); run `roost repair %s`"
              .formatted(faults.getFirst(), faults.size(), pointer.segment()));
    }
    if (hasCombinedLoads.get()) {
      new LoadIndex(
              store,
              environment,
              new HistoryLinks(metadata, environment, scanPermits),
              pointer.segment())
          .listDamage(pointer)
          .forEach(damage -> warnings.accept(damage + "; publishers rebuild it from the history"));
    }
  }
}
