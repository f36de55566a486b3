package io.roost.storage.admin;

import io.roost.bitmap.SegmentObject;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.SegmentNames;
import io.roost.storage.Backoff;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectLoader;
import io.roost.storage.ObjectUploader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.CatalogTable;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.evidence.EvidenceWriter;
import io.roost.storage.evidence.PointerDamageException;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.evidence.PointerVerifier.Scope;
import io.roost.storage.evidence.SegmentListing;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a missing, restored or corrupt pointer from the history, the copy of its settings, the
 * catalog and the segment's objects. Publishers, collectors and other repairs may run meanwhile.
 *
 * <p>Invariant: every write is conditional on what its attempt read, and the history is completed
 * before the pointer is written. An interrupted repair therefore leaves the segment damaged or
 * repaired, and can be repeated. Nothing is deleted.
 */
public final class PointerRepairer {
  /** What a repair did. */
  public enum Outcome {
    /** The pointer was not damaged. */
    INTACT,
    /** The pointer names the latest version again. */
    RESTORED,
    /** The latest content got a new version, above every number that may have been used. */
    REPUBLISHED
  }

  /** The outcome of a repair and the resulting pointer. */
  public record RepairResult(Outcome outcome, Pointer pointer) {}

  /** The object key that selects a tombstone. */
  public static final String TOMBSTONE_KEY = "none";

  private static final int MAX_CANDIDATE_COUNT = 10;

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final MetadataReader metadata;
  private final PointerVerifier verifier;
  private final ObjectLoader loader;

  public PointerRepairer(ObjectStore store, StorageEnvironment environment) {
    this.store = ConditionCheckingStore.wrapStore(store, environment);
    this.environment = environment;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.verifier = new PointerVerifier(metadata, environment.executor());
    this.loader = new ObjectLoader(store, environment);
  }

  /**
   * Repairs the pointer of {@code segment} if it is damaged, and puts its version in the catalog.
   *
   * @param objectKey the object whose ids the repaired segment gets, or null for those of the
   *     latest recorded version. It is required if a later version exists and has no record.
   */
  public RepairResult repairPointer(String segment, @Nullable String objectKey) {
    SegmentNames.checkName(segment);
    CatalogTable catalog = new CatalogTable(metadata);
    CatalogEntry announced =
        catalog.refreshEntries().isPresent()
            ? catalog.getEntry(segment)
            : CatalogEntry.createUnknown(segment);
    Repair repair = new Repair(announced, objectKey);
    VerifiedPointer repaired = Backoff.retryConditionalWrite(environment, repair::attemptRepair);
    CatalogWriter catalogWriter = new CatalogWriter(store, environment);
    if (catalog.refreshEntries().isEmpty() || catalog.getEntry(segment).isUnknown()) {
      catalogWriter.rebuildCatalog();
    } else if (repaired.getPointer().getVersion() > catalog.getVersion(segment)) {
      catalogWriter.announceEntries(List.of(repaired.stored().toCatalogEntry()));
    }
    return new RepairResult(repair.outcome, repaired.getPointer());
  }

  private final class Repair {
    private final String segment;
    private final CatalogEntry announced;
    private final @Nullable String objectKey;

    /** By key, the condition that replaces what the current attempt read. */
    private final Map<String, WriteCondition> conditions = new HashMap<>();

    private Outcome outcome = Outcome.INTACT;

    Repair(CatalogEntry announced, @Nullable String objectKey) {
      this.segment = announced.segment();
      this.announced = announced;
      this.objectKey = objectKey;
    }

    VerifiedPointer attemptRepair() {
      return findIntactPointer()
          .or(() -> {
            rewritePointer();
            return findIntactPointer();
          })
          .orElseThrow(() -> createRetryableError(Pointer.getKey(segment)));
    }

    /** Returns the pointer, with its evidence written, unless it is damaged. */
    private Optional<VerifiedPointer> findIntactPointer() {
      return MetadataReader.ignoreCorruption(() -> {
        VerifiedPointer verified = verifier.readPointer(segment, () -> announced, Scope.ALL);
        if (verified.stored().isMissing()) {
          // A rebuild by an earlier release leaves only the object of a deleted version 1 pointer.
          throw objectKey == null || objectKey.equals(TOMBSTONE_KEY)
              ? MetadataReader.createNotFoundError(segment)
              : new PointerDamageException(segment, "it is missing");
        }
        return new EvidenceWriter(store, environment).recordPointer(verified);
      });
    }

    private void rewritePointer() {
      conditions.clear();
      Pointer damaged =
          readIntact(Pointer.getKey(segment), bytes -> Pointer.decode(segment, bytes))
              .orElseGet(() -> Pointer.createInitial(segment));
      if (findIntactPointer().isPresent()) {
        return; // Another repair finished before that read.
      }
      String settingsKey = PointerSettings.getKey(segment);
      Optional<PointerSettings> copy =
          readIntact(settingsKey, bytes -> PointerSettings.decode(segment, bytes));
      PointerSettings settings =
          copy.filter(stored -> !stored.precedesPointer(damaged))
              .orElseGet(() -> PointerSettings.of(damaged));
      SegmentListing listing = SegmentListing.listSegment(metadata, segment);
      long epoch = Math.max(Math.max(settings.epoch(), damaged.epoch()), listing.getMaxEpoch()) + 1;
      List<VersionRecord> history = rebuildHistory(damaged, listing, epoch);
      if (copy.isEmpty()) {
        writeObject(settingsKey, settings.encode());
      }
      // Each version since the settings were copied took one revision.
      long revision =
          Math.max(settings.revision(), damaged.revision())
              + (history.isEmpty() ? 0 : history.getLast().version())
              + 1;
      writeObject(
          Pointer.getKey(segment),
          new Pointer(segment, revision, epoch, settings.policy(), history).encode());
    }

    /** Gives every used version number a record, and returns the new pointer's short history. */
    private List<VersionRecord> rebuildHistory(
        Pointer damaged, SegmentListing listing, long epoch) {
      NavigableSet<Long> versions = metadata.listArchivedVersions(segment);
      long archivedVersion = versions.isEmpty() ? 0 : versions.getLast();
      Map<Long, VersionRecord> archived = new TreeMap<>();
      // Reads a short history's worth of records, after any that an interrupted repair added.
      int knownCount = 0;
      for (long version : versions.descendingSet()) {
        String key = VersionRecord.getKey(segment, version);
        Optional<VersionRecord> record = readIntact(key, bytes -> VersionRecord.decode(key, bytes));
        record.ifPresent(intact -> archived.put(version, intact));
        if (record.filter(VersionRecord::isLost).isEmpty()
            && ++knownCount == Pointer.MAX_HISTORY_LENGTH) {
          break;
        }
      }
      checkUnchanged(Pointer.getKey(segment));
      RepairPlan plan = new RepairPlan(damaged, announced, listing, archivedVersion, archived);
      boolean isRepublished = objectKey != null || plan.needsNewVersion();
      long lastVersion = plan.getLastUsedVersion();
      SegmentVersion content = selectContent(plan, listing);
      SegmentObject ids = isRepublished && content != null ? loader.loadObject(content) : null;
      for (long version = 1; version <= lastVersion; version++) {
        VersionRecord record = plan.getRecord(version);
        if (!versions.contains(version) || conditions.containsKey(record.getKey())) {
          archiveRecord(record, archived.get(version));
        }
      }
      outcome = isRepublished ? Outcome.REPUBLISHED : Outcome.RESTORED;
      return isRepublished
          ? List.of(copyVersion(content, ids, lastVersion + 1, epoch))
          : plan.getShortHistory();
    }

    private void archiveRecord(VersionRecord record, @Nullable VersionRecord stored) {
      if (!record.equals(stored)) {
        writeObject(record.getKey(), record.encode());
      }
      if (!record.isReconstructed()) {
        String key = VersionRecord.getLoadKey(segment, record.loadId());
        environment.createRetrier().run(() -> store.put(key, record.encode(), WriteCondition.NONE));
      }
    }

    /** Returns the object to publish again, or null if the latest version is a tombstone. */
    private @Nullable SegmentVersion selectContent(RepairPlan plan, SegmentListing listing) {
      if (TOMBSTONE_KEY.equals(objectKey)) {
        return null;
      }
      if (objectKey != null) {
        return loader.describeObject(
            ObjectKey.parse(objectKey)
                .filter(listing.objects()::contains)
                .orElseThrow(() ->
                    Arguments.createError(
                        "--object must be none or the key of an object under "
                            + ObjectKey.getSegmentPrefix(segment))));
      }
      if (!plan.isLatestVersionUnknown()) {
        return plan.getKnownData();
      }
      if (listing.objects().isEmpty()) {
        return null;
      }
      throw new RoostException(
          ErrorCode.CORRUPT_DATA,
          "the latest record of %s is version %d, but its object is missing or a later version has no record; select the content with --object: %s, or none for a deleted segment"
              .formatted(
                  segment,
                  plan.getKnownVersion(),
                  listing.objects().stream()
                      .sorted(Comparator.comparingLong(ObjectKey::version).reversed())
                      .limit(MAX_CANDIDATE_COUNT)
                      .map(ObjectKey::format)
                      .collect(Collectors.joining(", "))));
    }

    private VersionRecord copyVersion(
        @Nullable SegmentVersion source, @Nullable SegmentObject ids, long version, long epoch) {
      long nonce = environment.random().nextLong();
      SegmentVersion data = null;
      if (ids != null) {
        ObjectKey key = new ObjectKey(segment, version, epoch, nonce);
        data = ObjectUploader.uploadObject(store, environment.createRetrier(), key, ids);
      }
      Map<String, String> notes = new HashMap<>();
      if (source != null) {
        notes.put("copy_of", source.getObjectKey());
        if (objectKey != null) {
          notes.put(VersionKind.ROLLBACK_NOTE, Long.toString(source.version()));
        }
      }
      return new VersionRecord(
          segment,
          version,
          data,
          "repair-" + HexFormat.of().toHexDigits(nonce),
          Instant.ofEpochMilli(environment.time().currentTimeMillis()),
          "repair",
          notes);
    }

    /** Returns empty for a missing object, and for one that two reads return equally corrupt. */
    private <T> Optional<T> readIntact(String key, Function<byte[], T> decoder) {
      StoredObject object = metadata.readObject(key, stored -> stored).orElse(null);
      if (object == null) {
        return Optional.empty();
      }
      conditions.put(key, WriteCondition.ifMatch(object.etag()));
      Optional<T> value = MetadataReader.ignoreCorruption(() -> decoder.apply(object.content()));
      if (value.isEmpty()
          && !metadata
              .readObject(key, second -> Arrays.equals(second.content(), object.content()))
              .orElse(false)) {
        throw createRetryableError(key);
      }
      return value;
    }

    /** Ensures that all evidence was read while {@code key} had the content that was read first. */
    private void checkUnchanged(String key) {
      if (!metadata
          .readObject(key, object -> WriteCondition.ifMatch(object.etag()))
          .equals(Optional.ofNullable(conditions.get(key)))) {
        throw createRetryableError(key);
      }
    }

    private void writeObject(String key, byte[] content) {
      WriteCondition condition = conditions.getOrDefault(key, WriteCondition.IF_ABSENT);
      environment.createRetrier().run(() -> store.put(key, content, condition));
    }

    private static StoreException createRetryableError(String key) {
      return new StoreException(StoreException.Kind.CONFLICT, key + " changed during the repair");
    }
  }
}
