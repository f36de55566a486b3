package io.roost.storage.evidence;

import io.roost.storage.Backoff;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Copies committed state out of pointers. Blocking and thread-safe; every method is idempotent.
 *
 * <p>Invariant: the first record of a version number decides which object it names, even against
 * the pointer. A pointer's current version is recorded last, so its record implies the others.
 */
public final class EvidenceWriter {
  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final StoreRetrier retrier;
  private final MetadataReader metadata;

  public EvidenceWriter(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.retrier = environment.createRetrier();
    this.metadata = new MetadataReader(store, retrier);
  }

  /**
   * Returns the key that shows that no version of release f3adcc0 lacks a record. That release can
   * follow a version that b4ced8b recorded, so the record of such a version does not show it.
   */
  static String getUpgradeMarkerKey(String segment) {
    return "guard/upgraded/" + segment + "/marker";
  }

  /** Writes the evidence that a crashed publisher or an earlier release did not. */
  public VerifiedPointer recordPointer(VerifiedPointer verified) {
    Pointer pointer = verified.getPointer();
    if (!verified.areSettingsRecorded()) {
      recordSettings(pointer);
    }
    if (!verified.areVersionsRecorded()) {
      List<VersionRecord> earlier = pointer.history().subList(0, pointer.history().size() - 1);
      environment.forEachInParallel(
          earlier, earlier.size(), record -> recordVersion(pointer, record));
      recordCurrentVersion(pointer);
      markUpgraded(pointer);
    }
    return new VerifiedPointer(verified.stored(), true, true);
  }

  /** As {@link #recordPointer}, for a restore, which has written all records itself. */
  public void recordRestoredPointer(Pointer pointer) {
    recordSettings(pointer);
    markUpgraded(pointer);
  }

  private void markUpgraded(Pointer pointer) {
    if (pointer.getVersion() > 0 && pointer.history().getLast().mayHaveUnrecordedSuccessor()) {
      String key = getUpgradeMarkerKey(pointer.segment());
      retrier.run(() -> store.put(key, new byte[0], WriteCondition.NONE));
    }
  }

  /** Records the version of a committed {@code pointer} whose earlier versions are recorded. */
  public void recordCurrentVersion(Pointer pointer) {
    recordVersion(pointer, pointer.history().getLast());
  }

  /** Copies the epoch and policy of a committed {@code pointer}, unless a later copy exists. */
  public void recordSettings(Pointer pointer) {
    String segment = pointer.segment();
    String key = PointerSettings.getKey(segment);
    byte[] content = PointerSettings.of(pointer).encode();
    if (store.tryPut(key, content, WriteCondition.IF_ABSENT, retrier) || pointer.revision() == 0) {
      return;
    }
    var _ =
        Backoff.retryConditionalWrite(
            environment,
            () ->
                metadata
                    .readObject(
                        key,
                        object ->
                            Map.entry(
                                object.etag(), PointerSettings.decode(segment, object.content())))
                    .filter(stored -> stored.getValue().revision() < pointer.revision())
                    .map(stored ->
                        store.put(key, content, WriteCondition.ifMatch(stored.getKey()))));
  }

  /**
   * Saves the catalog's {@code entry} for a damaged pointer, since it may be the only evidence of a
   * version that an earlier release published, and a rebuild discards it.
   */
  public void recordCatalogEntry(CatalogEntry entry) {
    if (entry.isUnknown() || entry.version() == 0) {
      return;
    }
    // Initial settings without any record would mean that no version was acknowledged.
    createRecord(VersionRecord.createRecovered(entry));
    recordSettings(Pointer.createLost(entry.segment()));
    // Every release records the versions before the short history.
    long firstVersion =
        Math.max(
            VersionGaps.getContiguousStart(entry.version()),
            entry.version() - Pointer.MAX_HISTORY_LENGTH + 1);
    for (long version = entry.version() - 1; version >= firstVersion; version--) {
      createRecord(VersionRecord.createLost(entry.segment(), version));
    }
  }

  /** Returns false if the version has a record, which may come from a lost response. */
  private boolean createRecord(VersionRecord record) {
    return store.tryPut(record.getKey(), record.encode(), WriteCondition.IF_ABSENT, retrier);
  }

  /** Returns the version's existing record, or empty if this call stored {@code record}. */
  private Optional<VersionRecord> createOrReadRecord(VersionRecord record) {
    if (store.tryPut(
        record.getKey(), record.encode(), WriteCondition.IF_ABSENT, StoreRetrier.NONE)) {
      return Optional.empty();
    }
    Optional<VersionRecord> existing =
        metadata.findArchivedRecord(record.segment(), record.version());
    if (existing.isEmpty()) {
      throw new StoreException(
          StoreException.Kind.CONFLICT, record.getKey() + " failed If-None-Match, but is missing");
    }
    return existing;
  }

  private void recordVersion(Pointer pointer, VersionRecord record) {
    long gapVersion = pointer.gaps().getPredecessor(record.version()) + 1;
    if (gapVersion < record.version()) {
      // A copy of the pointer from before the gap looks for its successor at this number.
      createRecord(VersionRecord.createSkipped(record.segment(), gapVersion));
    }
    Optional<VersionRecord> existing = retrier.call(() -> createOrReadRecord(record));
    if (existing.isEmpty()) {
      return;
    }
    Optional<String> contradiction = PointerVerifier.compareRecord(pointer, existing.get());
    if (contradiction.isPresent()) {
      throw new PointerDamageException(record.segment(), contradiction.get());
    }
    if (existing.get().isReconstructed() && !record.isReconstructed()) {
      retrier.run(() -> store.put(record.getKey(), record.encode(), WriteCondition.NONE));
    }
  }
}
