package io.roost.storage.publish;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.Backoff;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectUploader;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.ReservedSuffixes;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.Announcer;
import io.roost.storage.evidence.EvidenceWriter;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.LoadIndex;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.StoredPointer;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreException.Kind;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The publish protocol for one load: upload, compare-and-swap (CAS) the pointer, record the version
 * in the history, announce.
 *
 * <p>Invariant: every CAS replaces a pointer at the base version, and names an object that was
 * uploaded under that pointer's epoch and passed that pointer's policy and abort filter. A failed
 * CAS proves nothing: it may have been applied, or be applied later, and a 412 may come from this
 * load's own earlier attempt. Only the history's record of the base's successor decides between won
 * and conflict. Until it does, every failure after a CAS is an unknown outcome. Nothing is ever
 * deleted here.
 *
 * <p>A CAS also succeeds on a restored copy of the pointer that this load read. The record that
 * follows it then fails, because the number has one, so that version is never announced.
 */
final class PointerTransaction {
  private static final Logger LOGGER = LoggerFactory.getLogger(PointerTransaction.class);
  private static final int MAX_UPLOAD_COUNT = 4;

  /** Extends the compare-and-swap of a load. Both methods run on the load's thread. */
  interface SwapListener {
    /** Throws to end the load. */
    default void beforeSwap() {}

    /** The load goes on to record the version in {@code pointer}, and then to announce it. */
    default void afterSwap(VerifiedPointer pointer, CompletableFuture<Boolean> isRecorded) {}
  }

  private final ConditionCheckingStore store;
  private final StorageEnvironment environment;
  private final StoreRetrier retrier;
  private final MetadataReader metadata;
  private final Announcer announcer;
  private final EvidenceWriter evidence;
  private final CatalogView catalog;
  private final ObjectVerifier verifier;
  private final HistoryLinks links;
  private final LoadIndex loadIndex;
  private final SegmentPublisher publisher;
  private final String segment;
  private final LoadOptions options;
  private final VersionTimeline timeline;
  private final long sentNanos;
  private final long beginNanos;
  private final long baseVersion;
  private final @Nullable SegmentVersion baseData;

  private LoadLookup lookup;
  private VerifiedPointer observed;
  private @Nullable SegmentVersion upload;
  private SwapListener listener = new SwapListener() {};
  private int uploadCount;
  private boolean hasUnresolvedWrite;

  /** The revision of the pointer that the last CAS was to replace. */
  private long swappedRevision;

  private boolean isHistoryArchived;
  private boolean isUsed;

  /** The version that this load id has won, in this call or in another. */
  private @Nullable VersionRecord committed;

  /** Fixes the base version. {@code lookup} describes the load id as of {@code observed}. */
  PointerTransaction(
      SegmentPublisher publisher,
      VerifiedPointer observed,
      LoadOptions options,
      LoadLookup lookup) {
    this.store = publisher.store;
    this.environment = publisher.environment;
    this.retrier = environment.createRetrier();
    this.metadata = publisher.metadata;
    this.announcer = publisher.announcer;
    this.catalog = publisher.catalog;
    this.verifier = publisher.verifier;
    this.links = publisher.links;
    this.loadIndex = publisher.loadIndex;
    this.evidence = publisher.evidence;
    this.publisher = publisher;
    this.options = options;
    this.timeline = publisher.timeline;
    this.sentNanos = timeline.getPendingSentNanos(observed.getPointer());
    this.beginNanos = publisher.getNanoTime();
    this.observed = observed;
    this.segment = publisher.segment;
    this.lookup = lookup;
    this.committed = lookup.committed();
    if (getPointer().getVersion() == 0) {
      ReservedSuffixes.checkNewSegment(segment);
    }
    baseVersion =
        committed == null ? resolveBase() : getPointer().gaps().getPredecessor(committed.version());
    // Only a repeat has a base before the short history, and its result does not depend on it.
    baseData =
        baseVersion == 0
            ? null
            : MetadataReader.ignoreCorruption(
                    () -> metadata.readRecordOrLost(getPointer(), baseVersion))
                .map(VersionRecord::data)
                .orElse(null);
  }

  void setListener(SwapListener listener) {
    this.listener = listener;
  }

  LoadLookup getLookup() {
    return lookup;
  }

  long getBaseVersion() {
    return baseVersion;
  }

  @Nullable SegmentVersion getBaseData() {
    return baseData;
  }

  /** Returns the latest pointer that this load has read or written. */
  Pointer getPointer() {
    return observed.getPointer();
  }

  /**
   * Commits and announces {@code ids}, or a tombstone if they are null.
   *
   * @param guard throws to refuse the load; it runs again after a policy change or an abort
   * @param hasSameContent tests the version that this load id has won
   */
  VersionRecord publishVersion(
      @Nullable IdSet ids,
      Map<String, String> notes,
      Runnable guard,
      Predicate<VersionRecord> hasSameContent) {
    return finishLoad(() -> commitVersion(ids, notes, guard), hasSameContent);
  }

  /** Returns the version that this load id is known to have won. */
  @Nullable VersionRecord getCommitted() {
    return committed;
  }

  /** Returns whether {@code record} has the object of this attempt, and so its content. */
  boolean hasUploaded(VersionRecord record) {
    return upload != null && upload.equals(record.data());
  }

  /** Announces the version that this load id has already won. */
  VersionRecord repeatVersion(Predicate<VersionRecord> hasSameContent) {
    VersionRecord record = requireNonNull(committed, "the load id has not won");
    return finishLoad(() -> record, hasSameContent);
  }

  /** As {@link #repeatVersion}, but writes nothing. */
  VersionRecord checkRepeat(Predicate<VersionRecord> hasSameContent) {
    VersionRecord record = requireNonNull(committed, "the load id has not won");
    if (!hasSameContent.test(record)) {
      throw lookup.createReuseError(record);
    }
    return record;
  }

  private VersionRecord finishLoad(
      Supplier<VersionRecord> commit, Predicate<VersionRecord> hasSameContent) {
    if (isUsed) {
      throw new IllegalStateException(
          "load " + lookup.loadId() + " has ended; begin a new load to retry");
    }
    isUsed = true;
    try {
      VersionRecord record = commit.get();
      if (!Objects.equals(record.data(), upload)) {
        verifyCurrentObject();
      }
      announcePointer();
    } catch (RuntimeException | Error failure) {
      if (hasUnresolvedWrite || committed != null) {
        throw new OutcomeUnknownException(
            segment, baseVersion, lookup.loadId(), RoostException.from(failure));
      }
      throw failure;
    }
    return checkRepeat(hasSameContent);
  }

  /** A record proves that a load committed, but not that the store still has its ids. */
  private void verifyCurrentObject() {
    SegmentVersion current = getPointer().getData();
    if (current != null) {
      verifier.verifyObject(current);
    }
  }

  /**
   * Refuses to replace or delete an unreadable object that holds additions. Its caller cannot have
   * seen their ids, yet a repeat of one would count as applied. A failed read proves no loss
   * either, so only a repair may declare them lost.
   */
  private void checkBaseReadable(Map<String, String> notes) {
    SegmentVersion data = baseData;
    if (data != null
        && !VersionKind.hasUpdateSummary(notes)
        && !notes.containsKey(VersionKind.ROLLBACK_NOTE)
        && links.findProtectedAddition(getPointer()) > 0
        && verifier.isDamaged(data)) {
      throw new RoostException(
          ErrorCode.CORRUPT_DATA,
          "%s is missing or corrupt, and holds additions; run `roost repair %s` first"
              .formatted(data.getObjectKey(), segment));
    }
  }

  /** Reads the pointer again, and throws {@code conflict} if another load has replaced the base. */
  void refreshPointer() {
    observed = publisher.readPointer();
    if (getPointer().getVersion() > baseVersion) {
      VersionRecord successor = readSuccessor(baseVersion);
      // Another run of this load id may have started later and won on a newer base.
      committed =
          successor.containsLoad(lookup.storedId())
              ? successor
              : loadIndex.findLoad(getPointer(), lookup.storedId()).orElse(null);
      if (committed != null && lookup.isTakenIn(committed)) {
        lookup = publisher.lookUpLoad(getPointer(), lookup.name());
        committed = lookup.committed();
      }
      if (committed == null) {
        throw reportConflict(baseVersion, successor);
      }
    } else if (getPointer().getVersion() < baseVersion) {
      throw new RoostException(
          ErrorCode.CORRUPT_DATA,
          "%s moved backward from version %d to %d"
              .formatted(Pointer.getKey(segment), baseVersion, getPointer().getVersion()));
    } else if (getPointer().revision() > swappedRevision) {
      hasUnresolvedWrite =
          false; // A fence, abort or policy change ended the ETag that the CAS needs.
    }
  }

  private long resolveBase() {
    long current = getPointer().getVersion();
    Long named = options.baseVersion();
    // Base 0 fits every tombstone, so a start version selects which one the load may replace.
    boolean usesStartVersion = named == null || (named == 0 && getPointer().getData() == null);
    Long requested = usesStartVersion ? options.startVersion() : named;
    if (requested == null || requested == current) {
      return current;
    }
    RebaseRules.checkVersionExists(
        getPointer(), usesStartVersion ? "start_version" : "base", requested);
    throw reportConflict(requested, readSuccessor(requested));
  }

  private VersionRecord readSuccessor(long version) {
    return metadata.readRecordOrLost(getPointer(), getPointer().gaps().getSuccessor(version));
  }

  private VersionRecord commitVersion(
      @Nullable IdSet ids, Map<String, String> notes, Runnable guard) {
    PointerSettings checkedSettings = null;
    boolean isBaseChecked = false;
    Backoff backoff = null;
    CompletableFuture<Long> originCheck = null;
    while (committed == null) {
      getPointer().settings().checkWritable();
      if (checkedSettings == null || !checkedSettings.hasSameGuards(getPointer().settings())) {
        checkedSettings = getPointer().settings();
        guard.run();
        store.checkConditions();
        continue;
      }
      if (originCheck == null) {
        timeline.storeClock.verifyBounds();
        originCheck = CompletableFuture.supplyAsync(store::checkOrigin, environment.executor());
      }
      if (observed.stored().isMissing()) {
        createPointer();
        continue;
      }
      observed = evidence.recordPointer(observed);
      // Otherwise every new segment of a restored store would be uploaded twice.
      if (baseVersion == 0 && applyVersionFloor(originCheck)) {
        continue;
      }
      if (!isBaseChecked) {
        checkBaseReadable(notes);
        isBaseChecked = true;
      }
      if (ids != null && (upload == null || upload.epoch() != getPointer().epoch())) {
        CompletableFuture<Void> archive =
            CompletableFuture.runAsync(
                () -> environment.runInParallel(this::archiveHistory, loadIndex::saveBlocks),
                environment.executor());
        uploadObject(
            ids,
            VersionKind.hasUpdateSummary(notes) && !notes.containsKey(VersionKind.ROLLBACK_NOTE));
        StorageEnvironment.joinFuture(archive);
        backoff = null;
        continue;
      }
      archiveHistory();
      if (applyVersionFloor(originCheck)) {
        continue;
      }
      listener.beforeSwap();
      timeline.awaitProvableOrder(sentNanos);
      // Since a slow load read the pointer, an abort or a policy may have changed it and been
      // undone.
      if (publisher.getNanoTime() - beginNanos > SegmentPublisher.HEDGE_DELAY.toNanos()) {
        checkSettings();
      }
      options.checkCaller();
      try {
        swapPointer(notes);
      } catch (StoreException failure) {
        if (failure.getKind() == Kind.REJECTED) {
          throw failure;
        }
        hasUnresolvedWrite = true;
        backoff = backoff == null ? new Backoff(environment) : backoff;
        backoff.sleepOrThrow(failure);
        refreshPointer();
        continue;
      } catch (RuntimeException | Error failure) {
        hasUnresolvedWrite = true;
        throw failure;
      }
      recordVersion();
    }
    return committed;
  }

  private void recordVersion() {
    var isRecorded = new CompletableFuture<Boolean>();
    try {
      listener.afterSwap(observed, isRecorded);
      checkCatalog();
      evidence.recordCurrentVersion(getPointer());
      isRecorded.complete(true);
    } finally {
      isRecorded.complete(false);
    }
  }

  /** Returns whether the pointer had to change, because a restore may have lost its next number. */
  private boolean applyVersionFloor(CompletableFuture<Long> originCheck) {
    StorageEnvironment.joinFuture(originCheck);
    long floor = originCheck.join();
    if (getPointer().getNextVersion() >= floor) {
      return false;
    }
    Pointer next = getPointer().withVersionFloor(floor);
    try {
      observed = new VerifiedPointer(retrier.call(() -> writePointer(next)), true, false);
    } catch (StoreException failure) {
      if (failure.getKind() != Kind.PRECONDITION_FAILED) {
        throw failure;
      }
      refreshPointer();
    }
    return true;
  }

  /** Fails if the CAS reused a number that was announced and whose record is missing. */
  private void checkCatalog() {
    var announced = catalog.readLatestEntry(segment);
    if (PointerVerifier.compareCatalog(getPointer(), announced).isPresent()) {
      var _ = publisher.readPointer();
    }
  }

  /** Creates a version 0 pointer before the first upload, so that no object lacks a pointer. */
  private void createPointer() {
    Pointer initial = getPointer();
    try {
      environment.runInParallel(
          () -> evidence.recordSettings(initial),
          () ->
              observed =
                  new VerifiedPointer(
                      retrier.call(() -> writePointer(initial.withNextRevision())), true, true));
    } catch (StoreException failure) {
      if (failure.getKind() != Kind.PRECONDITION_FAILED) {
        throw failure;
      }
      refreshPointer();
    }
  }

  private StoredPointer writePointer(Pointer next) {
    return publisher.writePointer(observed, next);
  }

  private void announcePointer() {
    observed = evidence.recordPointer(observed);
    environment.runInParallel(
        () -> announcer.announceEntry(observed.stored().toCatalogEntry()), this::checkSettings);
  }

  /**
   * Fails if the CAS replaces a restored copy from before a fence or a policy change. A collector
   * deletes a fenced upload only if its version has no record after the fence was copied.
   */
  private void checkSettings() {
    if (metadata
        .findSettings(segment)
        .filter(settings -> !settings.precedesPointer(getPointer()))
        .isPresent()) {
      var _ = publisher.readPointer();
    }
  }

  /** Concurrent loads write identical bytes to these keys, so the writes need no condition. */
  private void archiveHistory() {
    if (isHistoryArchived) {
      return;
    }
    for (VersionRecord record : getPointer().getRecordsToArchive()) {
      List<String> keys =
          List.of(record.getKey(), VersionRecord.getLoadKey(segment, record.loadId()));
      environment.forEachInParallel(
          keys,
          keys.size(),
          key -> retrier.run(() -> store.put(key, record.encode(), WriteCondition.NONE)));
    }
    isHistoryArchived = true;
  }

  /** Sets {@code upload}, or refreshes the pointer if a collector aborted the multipart upload. */
  private void uploadObject(IdSet ids, boolean isUpdate) {
    if (++uploadCount > MAX_UPLOAD_COUNT) {
      throw new RoostException(
          ErrorCode.STORE_UNAVAILABLE,
          MAX_UPLOAD_COUNT + " uploads of " + segment + " were fenced by garbage collection");
    }
    ObjectKey key =
        new ObjectKey(
            segment,
            getPointer().getNextVersion(),
            getPointer().epoch(),
            environment.random().nextLong());
    try {
      upload = new VersionUploader(store, environment).uploadVersion(key, ids, baseData, isUpdate);
    } catch (StoreException failure) {
      if (failure.getKind() != Kind.NOT_FOUND) {
        throw failure;
      }
      refreshPointer();
    }
  }

  private void swapPointer(Map<String, String> notes) {
    swappedRevision = getPointer().revision();
    Instant now = Instant.ofEpochMilli(environment.time().currentTimeMillis());
    Map<String, String> linkedNotes = new HashMap<>(notes);
    linkedNotes.put(HistoryLinks.NOTE, links.formatNote(getPointer()));
    linkedNotes.putAll(timeline.formatNotes(sentNanos));
    VersionRecord record =
        new VersionRecord(
            segment,
            getPointer().getNextVersion(),
            upload,
            lookup.storedId(),
            now,
            options.source(),
            linkedNotes);
    observed = new VerifiedPointer(writePointer(getPointer().withVersion(record)), true, true);
    committed = record;
    timeline.recordVersion(segment, record.version(), Long.MIN_VALUE);
  }

  boolean hasContent(@Nullable SegmentVersion data, @Nullable IdSet ids) {
    if (data == null || ids == null) {
      return data == null && ids == null;
    }
    return data.object()
        .equals(upload == null ? ObjectUploader.computeDescriptor(ids) : upload.object());
  }

  /** Announces the winning version, in case its publisher crashed, and returns the error. */
  private RoostException reportConflict(long base, VersionRecord successor) {
    hasUnresolvedWrite = false;
    try {
      announcePointer();
    } catch (RoostException failure) {
      LOGGER.warn(
          "Left the announcement of {} to the collector: {}", segment, failure.getMessage());
    }
    if (lookup.undone() != null && successor.containsLoad(lookup.loadId())) {
      return lookup.createUndoneError(successor);
    }
    return new AttemptLostException(
        "base version %d of %s was replaced by %s; the segment is now at version %d. A load replaces only versions that provably precede its first attempt, so use a new load id to publish it anyway"
            .formatted(
                base,
                segment,
                successor.isReconstructed() ? "a repair" : "load " + successor.loadId(),
                getPointer().getVersion()));
  }
}
