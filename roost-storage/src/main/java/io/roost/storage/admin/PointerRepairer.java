package io.roost.storage.admin;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.SegmentObject;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.SegmentNames;
import io.roost.storage.Backoff;
import io.roost.storage.BufferLimiter;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.CorruptionCheck;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectLoader;
import io.roost.storage.ObjectUploader;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.RestoreAudit;
import io.roost.storage.RestoreGuard;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.UnreadableKeyStore;
import io.roost.storage.catalog.CatalogTable;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.evidence.EvidenceWriter;
import io.roost.storage.evidence.PointerDamageException;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.evidence.PointerVerifier.Scope;
import io.roost.storage.evidence.SegmentListing;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.VersionTimeline;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a missing, restored or corrupt pointer from the history, the copy of its settings, the
 * catalog and the segment's objects. It also recomputes or replaces a damaged object, and fills the
 * gaps of the history. Publishers, collectors and other repairs may run meanwhile.
 *
 * <p>Invariant: every write is conditional on what its attempt read, and the history is completed
 * before the pointer is written. An interrupted repair therefore leaves the segment damaged or
 * repaired, and can be repeated. Nothing is deleted.
 */
public final class PointerRepairer {
  /** What a repair did. */
  public enum Outcome {
    /** The segment was not damaged, or another process repaired it. */
    INTACT,
    /** The pointer and the history describe the latest version again. */
    RESTORED,
    /** The latest version's object was written again, with the same bytes. */
    RECOMPUTED,
    /** The latest content got a new version, above every number that may have been used. */
    REPUBLISHED
  }

  /**
   * The outcome of a repair and the resulting pointer.
   *
   * @param lostKeys the update ids, start records and abort records that it declared lost
   */
  public record RepairResult(Outcome outcome, Pointer pointer, List<String> lostKeys) {}

  /** A pointer that was sent, and the outcome if that write was applied. */
  private record Proposal(Outcome outcome, Pointer pointer) {}

  private record RebuiltHistory(
      Outcome outcome, VersionGaps gaps, List<VersionRecord> shortHistory) {}

  /** The object key that selects a tombstone. */
  public static final String TOMBSTONE_KEY = "none";

  /** The key of the object whose ids a repair's version has. */
  static final String COPY_NOTE = "copy_of";

  /** The version after which the gap before a repair's version starts, although records follow. */
  private static final String GAP_NOTE = "gap_after";

  private final ConditionCheckingStore store;
  private final StorageEnvironment environment;
  private final StorageEnvironment extended;

  /** For objects that are written again with the same bytes, or replaced on request. */
  private final ObjectStore objectStore;

  private final MetadataReader metadata;
  private final PointerVerifier verifier;
  private final ObjectLoader loader;
  private BackupSource backup = BackupSource.NONE;

  public PointerRepairer(ObjectStore store, StorageEnvironment environment) {
    this.store = ConditionCheckingStore.wrapStore(store, environment);
    this.environment = environment;
    this.objectStore = new UnreadableKeyStore(store, environment);
    this.extended = environment.withExtendedCorruptionCheck();
    this.metadata = new MetadataReader(store, extended.createRetrier());
    this.verifier = new PointerVerifier(metadata, environment.executor());
    this.loader = new ObjectLoader(store, extended);
  }

  /** Sets the source of intact versions and history keys that the store no longer has. */
  public void setBackup(BackupSource backup) {
    this.backup = backup;
  }

  /**
   * Repairs {@code segment} if it is damaged, and puts its version in the catalog.
   *
   * @param objectKey the object whose ids the repaired segment gets, or null for those of the
   *     latest recorded version. It declares the later loads lost, and is required if that
   *     version's object cannot be recomputed, or if a later version may exist and has no record.
   * @throws RoostException {@code conflict} if another process ended the damage before the ids of
   *     {@code objectKey} were published
   */
  public RepairResult repairPointer(String segment, @Nullable String objectKey) {
    SegmentNames.checkName(segment);
    new RestoreGuard(store, environment.createRetrier()).checkNoUnconfirmedRestore();
    CatalogTable catalog = new CatalogTable(new MetadataReader(store, environment.createRetrier()));
    CatalogEntry announced =
        catalog.refreshEntries().isPresent()
            ? catalog.getEntry(segment)
            : CatalogEntry.createUnknown(segment);
    boolean hadHistoryFaults = backup.restoreHistory(store, announced);
    boolean isRecomputed =
        objectKey == null
            && new ObjectRecomputer(store, objectStore, environment, segment, backup)
                .recomputeLatestObject(announced);
    Repair repair = new Repair(announced, objectKey);
    VerifiedPointer repaired = Backoff.retryConditionalWrite(environment, repair::attemptRepair);
    CatalogWriter catalogWriter = new CatalogWriter(store, environment);
    if (catalog.refreshEntries().isEmpty() || catalog.getEntry(segment).isUnknown()) {
      catalogWriter.rebuildCatalog();
    } else if (repaired.getPointer().getVersion() > catalog.getVersion(segment)) {
      catalogWriter.announceEntries(List.of(repaired.stored().toCatalogEntry()));
    }
    Outcome outcome = repair.resolveOutcome(repaired.getPointer());
    if (outcome != Outcome.INTACT) {
      hadHistoryFaults |= backup.restoreHistory(store, announced);
    }
    Ancestry ancestry = new Ancestry();
    var primaryKeys = new PrimaryKeyAudit(store, extended, new BufferLimiter(), segment);
    hadHistoryFaults |=
        repair.repairHistory(
            repaired,
            record -> {
              ancestry.addRecord(record);
              primaryKeys.checkRecord(record);
            });
    primaryKeys.checkListedKeys(repaired.getPointer().settings().aborts());
    hadHistoryFaults |= !primaryKeys.describeFaults().isEmpty();
    Pointer pointer = repaired.getPointer();
    if (pointer.getData() != null && ancestry.hasLoadAfterGap(pointer)) {
      // With an objectKey, REPUBLISHED would claim that its ids were published.
      outcome =
          objectKey == null || outcome == Outcome.REPUBLISHED
              ? Outcome.REPUBLISHED
              : Outcome.RESTORED;
      pointer = undoLoadIds(pointer);
    } else if (isRecomputed && outcome != Outcome.REPUBLISHED) {
      outcome = Outcome.RECOMPUTED;
    } else if (outcome == Outcome.INTACT && hadHistoryFaults) {
      outcome = Outcome.RESTORED;
    }
    return new RepairResult(outcome, pointer, primaryKeys.repairFaults());
  }

  /**
   * Publishes the current ids again without a parent, so that no earlier load counts as applied.
   */
  private Pointer undoLoadIds(Pointer repaired) {
    String segment = repaired.segment();
    try (Publisher publisher = new Publisher(store, environment)) {
      publisher.publishAfterUpdates(
          segment,
          LoadOptions.DEFAULT
              .withSource(VersionRecord.REPAIR_SOURCE)
              .withStartVersion(repaired.getVersion())
              .withAllowEmpty(true),
          load ->
              load.republishBase(
                  Map.of(COPY_NOTE, requireNonNull(load.getBaseData()).getObjectKey())));
      return publisher.readPointer(segment);
    }
  }

  private static Optional<Long> parseGapNote(VersionRecord record) {
    return Optional.ofNullable(record.notes().get(GAP_NOTE))
        .filter(note -> record.isRepair() && note.matches("\\d{1,18}"))
        .map(Long::parseLong);
  }

  private final class Repair {
    private final String segment;
    private final CatalogEntry announced;
    private final @Nullable String objectKey;

    /** By key, the condition that replaces what the current attempt read. */
    private final Map<String, WriteCondition> conditions = new HashMap<>();

    /** The pointers that were sent. A failed write may have been applied or lost a race. */
    private final List<Proposal> proposals = new ArrayList<>();

    private final HistoryAudit audit;
    private boolean hasFoundDamage;

    Repair(CatalogEntry announced, @Nullable String objectKey) {
      this.segment = announced.segment();
      this.announced = announced;
      this.objectKey = objectKey;
      this.audit =
          new HistoryAudit(metadata, environment, HistoryLinks.createScanPermits(), segment);
    }

    VerifiedPointer attemptRepair() {
      return findIntactPointer()
          .or(() -> {
            rewritePointer();
            return findIntactPointer();
          })
          .orElseThrow(() -> createRetryableError(Pointer.getKey(segment)));
    }

    /** Returns the outcome of the proposal that {@code pointer} continues. */
    Outcome resolveOutcome(Pointer pointer) {
      for (Proposal proposal : proposals) {
        List<VersionRecord> history = proposal.pointer().history();
        long version = proposal.pointer().getVersion();
        boolean isApplied =
            proposal.outcome() == Outcome.RESTORED
                ? history.isEmpty() || pointer.history().contains(history.getLast())
                : version <= pointer.getVersion()
                    && metadata.readRecordOrLost(pointer, version).equals(history.getLast());
        if (isApplied) {
          return proposal.outcome();
        }
      }
      if (hasFoundDamage && objectKey != null) {
        throw new RoostException(
            ErrorCode.CONFLICT,
            "--object %s was not published, because another process repaired %s first; the segment is now at version %d"
                .formatted(objectKey, segment, pointer.getVersion()));
      }
      return Outcome.INTACT;
    }

    /** Returns whether a record before the short history or a load key had to be written. */
    boolean repairHistory(VerifiedPointer verified, Consumer<VersionRecord> recordListener) {
      if (audit.lacksRecentRecord(verified.getPointer())) {
        new EvidenceWriter(store, environment)
            .recordPointer(new VerifiedPointer(verified.stored(), false, true));
      }
      // No other record tells where its gap starts, so it gets its second copy at once.
      verified.getPointer().history().stream()
          .filter(record -> parseGapNote(record).isPresent())
          .forEach(this::writeLoadKey);
      return audit.repairFaults(store, verified.getPointer(), recordListener);
    }

    /** Returns the pointer, with its evidence written, unless it or its object is damaged. */
    private Optional<VerifiedPointer> findIntactPointer() {
      return MetadataReader.ignoreCorruption(() -> {
        VerifiedPointer verified = verifier.readPointer(segment, () -> announced, Scope.ALL);
        audit.checkPointer(verified.getPointer());
        if (verified.stored().isMissing()) {
          // A rebuild by an earlier release leaves only the object of a deleted version 1 pointer.
          throw objectKey == null || objectKey.equals(TOMBSTONE_KEY)
              ? MetadataReader.createNotFoundError(segment)
              : new PointerDamageException(segment, "it is missing");
        }
        if (Optional.ofNullable(objectKey)
            .flatMap(ObjectKey::parse)
            .filter(key -> key.version() > verified.getPointer().getVersion())
            .isPresent()) {
          throw new PointerDamageException(segment, "--object names a later version");
        }
        if (!isReadable(verified.getPointer().getData())) {
          throw new PointerDamageException(segment, "its object is missing or corrupt");
        }
        return new EvidenceWriter(store, environment).recordPointer(verified);
      });
    }

    /** Verifies every byte of {@code data}. Null is a tombstone, which needs no object. */
    private boolean isReadable(@Nullable SegmentVersion data) {
      try {
        if (data != null) {
          CorruptionCheck check =
              objectKey == null ? CorruptionCheck.EXTENDED : CorruptionCheck.REPEATED;
          new ObjectVerifier(objectStore, environment.withCorruptionCheck(check))
              .verifyObject(data);
        }
        return true;
      } catch (RoostException failure) {
        return switch (failure.getCode()) {
          case CORRUPT_DATA -> false;
          case VERSION_EXPIRED -> throw createRetryableError(Pointer.getKey(segment));
          default -> throw failure;
        };
      }
    }

    private void rewritePointer() {
      hasFoundDamage = true;
      conditions.clear();
      Optional<Pointer> decoded =
          readIntact(Pointer.getKey(segment), bytes -> Pointer.decode(segment, bytes));
      if (findIntactPointer().isPresent()) {
        return; // Another repair finished before that read.
      }
      String settingsKey = PointerSettings.getKey(segment);
      Optional<PointerSettings> copy =
          readIntact(settingsKey, bytes -> PointerSettings.decode(segment, bytes));
      Pointer damaged =
          decoded.orElse(
              copy.isPresent() ? Pointer.createInitial(segment) : Pointer.createLost(segment));
      PointerSettings settings =
          copy.filter(stored -> decoded.isEmpty() || !stored.precedesPointer(damaged))
              .orElseGet(() -> PointerSettings.of(damaged));
      SegmentListing listing = SegmentListing.listSegment(metadata, segment);
      // Only the versions before a short history have load keys.
      audit.restoreCopiedRecords(
          store,
          Math.max(damaged.getVersion(), listing.getMaxVersion()) - Pointer.MAX_HISTORY_LENGTH);
      long epoch = Math.max(Math.max(settings.epoch(), damaged.epoch()), listing.getMaxEpoch()) + 1;
      RebuiltHistory rebuilt = rebuildHistory(damaged, settings, listing, epoch);
      List<VersionRecord> history = rebuilt.shortHistory();
      // The strictest policy would accept loads without a time, which end the order of events.
      if (settings.equals(Pointer.createLost(segment).settings())
          && !history.isEmpty()
          && EventTimeState.parseNote(history.getLast()).isPresent()) {
        settings = settings.withEventTime();
      }
      if (copy.isEmpty()) {
        writeObject(settingsKey, settings.encode());
      }
      // Each version since the settings were copied took one revision.
      long revision =
          Math.max(settings.revision(), damaged.revision())
              + (history.isEmpty()
                  ? 0
                  : rebuilt.gaps().countVersions(0, history.getLast().version()))
              + 1;
      Pointer repaired =
          new Pointer(settings.withPosition(revision, epoch, rebuilt.gaps()), history);
      proposals.add(new Proposal(rebuilt.outcome(), repaired));
      writeObject(Pointer.getKey(segment), repaired.encode());
    }

    /** Gives every used version number a record, and returns the new pointer's short history. */
    private RebuiltHistory rebuildHistory(
        Pointer damaged, PointerSettings settings, SegmentListing listing, long epoch) {
      NavigableSet<Long> versions = metadata.listArchivedVersions(segment);
      NavigableSet<Long> usedVersions = new TreeSet<>(versions);
      usedVersions.add(listing.markedVersion());
      usedVersions.add(announced.isUnknown() ? 0 : announced.version());
      listing.objects().forEach(key -> usedVersions.add(key.version()));
      damaged.history().forEach(record -> usedVersions.add(record.version()));
      VersionGaps gaps =
          extendInferredGaps(
              settings.gaps().withInferredGaps(usedVersions), settings.gaps(), versions);
      versions.removeIf(gaps::containsVersion);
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
      RepairPlan plan =
          new RepairPlan(damaged, announced, listing, gaps, archivedVersion, archived);
      boolean isRepublished = objectKey != null || plan.needsNewVersion();
      long lastVersion = plan.getLastUsedVersion();
      SegmentVersion content = selectContent(plan, listing, versions);
      SegmentObject ids = isRepublished && content != null ? loader.loadObject(content) : null;
      // The first record after the pointer stops its publishers, or loses to one and ends this
      // attempt before a later record can make that publisher's version look damaged.
      NavigableSet<Long> unarchived =
          gaps.streamVersions(0, lastVersion)
              .filter(version ->
                  !versions.contains(version)
                      || conditions.containsKey(VersionRecord.getKey(segment, version)))
              .boxed()
              .collect(Collectors.toCollection(TreeSet::new));
      for (long version : unarchived) {
        // A lost record undoes all earlier loads, which only objectKey or a deletion may declare.
        if (objectKey == null
            && versions.contains(version)
            && !archived.containsKey(version)
            && plan.getRecord(version).isLost()) {
          throw HistoryAudit.createUnreadableRecordError(
              VersionRecord.getKey(segment, version) + " is corrupt");
        }
      }
      long fenceVersion = gaps.getSuccessor(damaged.getVersion());
      for (NavigableSet<Long> batch :
          List.of(
              unarchived.headSet(fenceVersion, true), unarchived.tailSet(fenceVersion, false))) {
        environment.forEachInParallel(
            batch,
            HistoryAudit.PARALLELISM,
            version -> archiveRecord(plan.getRecord(version), archived.get(version)));
      }
      if (!isRepublished) {
        return new RebuiltHistory(Outcome.RESTORED, gaps, plan.getShortHistory());
      }
      // A copy can have the records of versions after content without their objects. Their ids are
      // as lost as those of later versions, so their numbers must not satisfy a constraint either.
      long floor = store.checkOrigin();
      VersionGaps nextGaps = gaps;
      Map<String, String> notes = new HashMap<>();
      if (plan.getKnownVersion() < floor
          && !Objects.equals(content, plan.getKnownData())
          && new RestoreAudit(store, environment.createRetrier()).mayHaveDamaged(segment, floor)) {
        // An interrupted repair leaves an upload from the floor on, whose source is unknown.
        long keptVersion = content == null || content.version() >= floor ? 0 : content.version();
        nextGaps = gaps.withFloor(keptVersion, floor);
        notes.put(GAP_NOTE, Long.toString(keptVersion));
      }
      nextGaps = nextGaps.withFloor(lastVersion, floor);
      findSourceRecord(content)
          .flatMap(source ->
              EventTimeState.formatCopyNote(
                  metadata, gaps, source, settings.revisedPolicy().policy()))
          .ifPresent(note -> notes.put(EventTimeState.NOTE, note));
      return new RebuiltHistory(
          Outcome.REPUBLISHED,
          nextGaps,
          List.of(copyVersion(content, ids, nextGaps.getSuccessor(lastVersion), epoch, notes)));
    }

    /** Extends inferred gaps over the records that an earlier repair skipped. */
    private VersionGaps extendInferredGaps(
        VersionGaps inferred, VersionGaps known, NavigableSet<Long> versions) {
      VersionGaps gaps = inferred;
      for (VersionGaps.Range range : inferred.ranges()) {
        long floor = range.lastVersion() + 1;
        // The numbers of an interrupted repair are lost, and precede the record with the note.
        Optional<VersionRecord> first =
            versions.tailSet(floor).stream()
                .takeWhile(version -> VersionGaps.getContiguousStart(version) == floor)
                .map(this::findIntactRecord)
                .flatMap(Optional::stream)
                .filter(record -> !record.isLost())
                .findFirst();
        Optional<Long> keptVersion = first.flatMap(PointerRepairer::parseGapNote);
        boolean isFirstRecordLost =
            first
                .map(record ->
                    !record.isRepair() && (record.version() > floor || record.isReconstructed()))
                .orElse(!announced.isUnknown() && announced.version() >= floor);
        if (keptVersion.isPresent()) {
          gaps = gaps.withFloor(keptVersion.get(), floor);
        } else if (isFirstRecordLost
            && !known.containsVersion(range.lastVersion())
            && new RestoreAudit(store, environment.createRetrier())
                .mayHaveDamaged(segment, floor)) {
          // That record may have had the note, so no earlier number is known to be an ancestor.
          gaps = gaps.withFloor(0, floor);
        }
      }
      return gaps;
    }

    private void archiveRecord(VersionRecord record, @Nullable VersionRecord stored) {
      if (!record.equals(stored)) {
        writeObject(record.getKey(), record.encode());
      }
      if (!record.isReconstructed()) {
        writeLoadKey(record);
      }
    }

    private void writeLoadKey(VersionRecord record) {
      String key = VersionRecord.getLoadKey(segment, record.loadId());
      environment.createRetrier().run(() -> store.put(key, record.encode(), WriteCondition.NONE));
    }

    /** Returns the object to publish again, or null if the latest version is a tombstone. */
    private @Nullable SegmentVersion selectContent(
        RepairPlan plan, SegmentListing listing, NavigableSet<Long> versions) {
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
      if (!plan.isLatestVersionUnknown() && isReadable(plan.getKnownData())) {
        return plan.getKnownData();
      }
      String candidates =
          RepairCandidates.formatCandidates(
              listing.objects(),
              version ->
                  versions.contains(version)
                      ? findIntactRecord(version).orElseGet(() -> plan.getRecord(version))
                      : plan.getRecord(version));
      throw new RoostException(
          ErrorCode.CORRUPT_DATA,
          "the latest record of %s is version %d, but its object is damaged and cannot be recomputed, or a later version has no record; try --from with a backup. To declare the later loads lost instead: %s"
              .formatted(
                  segment,
                  plan.getKnownVersion(),
                  candidates.isEmpty()
                      ? "no object is left, so restore one under %s, or delete the segment with --object none"
                          .formatted(ObjectKey.getSegmentPrefix(segment))
                      : "select the content with --object: %s, or none for a deleted segment"
                          .formatted(candidates)));
    }

    private VersionRecord copyVersion(
        @Nullable SegmentVersion source,
        @Nullable SegmentObject ids,
        long version,
        long epoch,
        Map<String, String> gapNotes) {
      long nonce = environment.random().nextLong();
      SegmentVersion data = null;
      if (ids != null) {
        ObjectKey key = new ObjectKey(segment, version, epoch, nonce);
        data = ObjectUploader.uploadObject(store, environment.createRetrier(), key, ids);
      }
      Map<String, String> notes = new HashMap<>(gapNotes);
      notes.putAll(VersionTimeline.createCurrentNotes(store, environment));
      if (source != null) {
        notes.put(COPY_NOTE, source.getObjectKey());
      }
      if (objectKey != null) {
        notes.put(
            VersionKind.ROLLBACK_NOTE,
            Long.toString(findSourceRecord(source).map(VersionRecord::version).orElse(0L)));
      }
      return new VersionRecord(
          segment,
          version,
          data,
          VersionRecord.REPAIR_SOURCE + "-" + HexFormat.of().toHexDigits(nonce),
          Instant.ofEpochMilli(environment.time().currentTimeMillis()),
          VersionRecord.REPAIR_SOURCE,
          notes);
    }

    /**
     * Returns the version whose loads {@code source} is known to contain. A tombstone has none, nor
     * has an object that no record names, which may be a losing upload or follow a rollback.
     */
    private Optional<VersionRecord> findSourceRecord(@Nullable SegmentVersion source) {
      return source == null
          ? Optional.empty()
          : findIntactRecord(source.version()).filter(record -> source.equals(record.data()));
    }

    private Optional<VersionRecord> findIntactRecord(long version) {
      return MetadataReader.ignoreCorruption(() -> metadata.findArchivedRecord(segment, version))
          .flatMap(Function.identity());
    }

    /** Returns empty for a missing or corrupt object. */
    private <T> Optional<T> readIntact(String key, Function<byte[], T> decoder) {
      return MetadataReader.ignoreCorruption(() ->
              metadata.readObject(
                  key,
                  object -> {
                    conditions.put(key, WriteCondition.ifMatch(object.etag()));
                    return decoder.apply(object.content());
                  }))
          .flatMap(Function.identity());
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
