package io.roost.storage.admin;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.SegmentNames;
import io.roost.protocol.TaggedVersion;
import io.roost.storage.CircuitBreakerStore;
import io.roost.storage.ObjectKey;
import io.roost.storage.RestoreGuard;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.CatalogTable;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.ClockLog;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SendTime;
import io.roost.storage.metadata.TokenNames;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Lists and verifies a store's segments. It writes nothing. */
public final class StoreInspector {
  private static final String UNAVAILABLE_PREFIX = "not verified: store_unavailable: ";
  private static final int PARALLELISM = 64;

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final MetadataReader metadata;
  private final PointerVerifier verifier;
  private final CircuitBreakerStore circuitBreaker;
  private final SegmentVerifier segmentVerifier;
  private final CatalogTable catalog;

  /**
   * The result of a verification.
   *
   * @param errors damaged or missing data
   * @param warnings states that a publish or the next collection resolves
   * @param failedSegments those that have an error
   */
  public record VerificationReport(
      int segmentCount,
      long byteCount,
      List<String> errors,
      List<String> warnings,
      Set<String> failedSegments) {}

  /** Whether a version can be queried. Only a tombstone is {@code DELETED}. */
  public enum VersionState {
    CURRENT,
    RETAINED,
    EXPIRED,
    DELETED,
    /** A repair found no record of the version, or skipped its number. */
    LOST
  }

  /** One row of a segment's history. */
  public record HistoryEntry(VersionRecord record, VersionState state) {
    /** Returns the fields that the command line and the HTTP API report, in order. */
    public Map<String, Object> getFields() {
      Map<String, String> notes = new TreeMap<>(record.notes());
      notes.remove(CombinedLoads.NOTE);
      notes.remove(EventTimeState.NOTE);
      notes.remove(HistoryLinks.NOTE);
      notes.remove(SendTime.NOTE);
      TokenNames.NOTES.forEach(notes::remove);
      notes.remove(SendTime.STORE_TIME_NOTE);
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put("version", record.version());
      if (!record.isLost()) {
        fields.put("version_tag", TaggedVersion.formatTag(record.getTag()));
      }
      fields.put("state", state.name().toLowerCase(Locale.ROOT));
      fields.put("cardinality", record.getCardinality());
      fields.put("published_at", record.publishedAt().toString());
      fields.put("load_id", record.loadId());
      fields.put("source", record.source());
      fields.put("notes", notes);
      fields.put("combined_load_ids", CombinedLoads.listLoadIds(record));
      fields.put("token_names", TokenNames.listNames(record));
      return fields;
    }
  }

  public StoreInspector(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.verifier = new PointerVerifier(metadata, environment.executor());
    this.circuitBreaker = new CircuitBreakerStore(store, environment);
    this.segmentVerifier =
        new SegmentVerifier(circuitBreaker, environment.withExtendedCorruptionCheck());
    this.catalog = new CatalogTable(metadata);
  }

  /**
   * Returns all segments in name order, deleted ones included, even if the catalog is damaged.
   * Omits those whose pointer was damaged.
   */
  public synchronized List<CatalogEntry> listSegments() {
    Collection<CatalogEntry> entries =
        catalog.refreshEntries().isPresent()
            ? catalog.getEntries().values()
            : CatalogTable.scanPointers(metadata, environment, () -> {});
    return entries.stream().filter(entry -> !entry.isUnknown()).toList();
  }

  /** Returns a segment's latest {@code limit} versions, newest first. A gap is one lost version. */
  public List<HistoryEntry> readHistory(String segment, int limit) {
    return readHistory(segment, limit, Long.MAX_VALUE);
  }

  /** As above, for the versions up to {@code maxVersion}. */
  public List<HistoryEntry> readHistory(String segment, int limit, long maxVersion) {
    return readHistory(segment, limit, maxVersion, _ -> {});
  }

  /** As above. {@code onRecord} runs on several threads, and may throw to end the read. */
  public List<HistoryEntry> readHistory(
      String segment, int limit, long maxVersion, Consumer<VersionRecord> onRecord) {
    Arguments.checkRange("limit", limit, 1, Integer.MAX_VALUE);
    Pointer pointer =
        verifier.readServablePointer(SegmentNames.checkName(segment)).getPublishedPointer();
    Set<String> storedKeys = new HashSet<>();
    store.forEachObject(
        ObjectKey.getSegmentPrefix(segment),
        environment.createRetrier(),
        object -> storedKeys.add(object.key()));
    long[] versions =
        LongStream.iterate(
                pointer.gaps().roundToGapStart(Math.min(maxVersion, pointer.getVersion())),
                version -> version > 0,
                version -> pointer.gaps().roundToGapStart(version - 1))
            .limit(limit)
            .toArray();
    HistoryEntry[] entries = new HistoryEntry[versions.length];
    environment.forEachInParallel(
        IntStream.range(0, entries.length).boxed().toList(),
        PARALLELISM,
        index -> {
          VersionRecord record = metadata.readRecordOrLost(pointer, versions[index]);
          onRecord.accept(record);
          entries[index] = new HistoryEntry(record, getState(record, pointer, storedKeys));
        });
    return List.of(entries);
  }

  private static VersionState getState(
      VersionRecord record, Pointer pointer, Set<String> storedKeys) {
    SegmentVersion data = record.data();
    if (data == null) {
      return record.isLost() ? VersionState.LOST : VersionState.DELETED;
    }
    if (data.version() == pointer.getVersion()) {
      return VersionState.CURRENT;
    }
    return storedKeys.contains(data.getObjectKey()) ? VersionState.RETAINED : VersionState.EXPIRED;
  }

  /**
   * Verifies the catalog, and each segment's pointer, whole history and current object.
   *
   * @param names the segments to verify, or none for all
   */
  public synchronized VerificationReport verifySegments(Collection<String> names) {
    names.forEach(SegmentNames::checkName);
    return circuitBreaker.runOperation(
        () -> runVerification(names),
        report -> report.errors().stream().anyMatch(error -> !error.contains(UNAVAILABLE_PREFIX)));
  }

  /** Verifies the keys that belong to no segment. An unreadable one is an error like any other. */
  private void verifyStoreKeys(Consumer<String> errors) {
    StoreRetrier retrier = environment.createRetrier();
    MetadataReader reader = new MetadataReader(circuitBreaker, retrier);
    try {
      var guard = new RestoreGuard(circuitBreaker, retrier);
      for (String key : guard.listCorruptKeys()) {
        errors.accept(key + " is corrupt; rebuild-catalog deletes it");
      }
      if (MetadataReader.ignoreCorruption(
              () -> reader.readObject(ClockLog.KEY, object -> ClockLog.decode(object.content())))
          .isEmpty()) {
        errors.accept(ClockLog.KEY + " is corrupt; gc replaces it");
      }
      guard.checkNoUnconfirmedRestore();
      var _ = guard.readVersionFloor();
    } catch (RoostException failure) {
      errors.accept(describeFailure(failure));
    }
  }

  private static String describeFailure(RoostException failure) {
    boolean isUnavailable = failure.getCode() == ErrorCode.STORE_UNAVAILABLE;
    return (isUnavailable ? UNAVAILABLE_PREFIX : "") + failure.getMessage();
  }

  private VerificationReport runVerification(Collection<String> names) {
    Queue<String> errors = new ConcurrentLinkedQueue<>();
    Queue<String> warnings = new ConcurrentLinkedQueue<>();
    Set<String> failedSegments = new ConcurrentSkipListSet<>();
    LongAdder byteCount = new LongAdder();
    boolean hasCatalog =
        catalog.refreshEntries(damage -> errors.add(damage.getMessage())).isPresent();
    Set<String> segments = new TreeSet<>(names);
    if (names.isEmpty()) {
      segments.addAll(metadata.listSegmentNames(environment, _ -> {}));
      segments.addAll(HistoryAudit.listSegmentNames(store, environment.createRetrier()));
      segments.addAll(catalog.getEntries().keySet());
    }
    if (!hasCatalog && !segments.isEmpty()) {
      warnings.add("the catalog is incomplete; gc or rebuild-catalog rebuilds it");
    }
    environment.forEachInParallel(
        segments,
        PARALLELISM,
        segment -> {
          Consumer<String> errorListener =
              error -> {
                errors.add("segment " + segment + ": " + error);
                failedSegments.add(segment);
              };
          try {
            CatalogEntry entry =
                hasCatalog ? catalog.getEntry(segment) : CatalogEntry.createUnknown(segment);
            byteCount.add(
                segmentVerifier.verifySegment(
                    entry, !names.isEmpty(), errorListener, warnings::add));
          } catch (RoostException failure) {
            errorListener.accept(describeFailure(failure));
          }
        });
    verifyStoreKeys(errors::add);
    return new VerificationReport(
        segments.size(),
        byteCount.sum(),
        errors.stream().sorted().toList(),
        warnings.stream().sorted().toList(),
        failedSegments);
  }
}
