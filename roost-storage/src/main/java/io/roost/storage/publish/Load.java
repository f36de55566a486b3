package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectLoader;
import io.roost.storage.ObjectUploader;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.SegmentVersion;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.AbortRecord;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.RevisedPolicy;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One attempt to replace a fixed base version, with the publish guards. Not thread-safe. */
public final class Load {
  /** The failures that another attempt may not have, because they depend on the segment's state. */
  private static final Set<ErrorCode> REFUSAL_CODES =
      Set.of(ErrorCode.GUARD_REFUSED, ErrorCode.VERSION_NOT_FOUND, ErrorCode.VERSION_EXPIRED);

  private final PointerTransaction transaction;
  private final ObjectLoader loader;
  private final ObjectVerifier verifier;
  private final MetadataReader metadata;
  private final HistoryLinks links;
  private final AbortLog aborts;
  private final UpdateMatcher matcher;
  private final RebaseRules rules;
  private final EventHistory events;
  private final LoadOptions options;
  private Consumer<SegmentVersion> beforeBaseDownload = _ -> {};
  private @Nullable SegmentObject base;
  private @Nullable UpdatedSet updatedSet;
  private @Nullable Long protectedVersion;
  private long startVersion;

  private @Nullable TimedReplacement replacement;

  /** The version whose result stands for that of {@code replacement}. */
  private @Nullable VersionRecord equalFreeze;

  /** The policy whose guards this load has passed. */
  private @Nullable SegmentPolicy passedPolicy;

  Load(
      SegmentPublisher publisher,
      VerifiedPointer observed,
      LoadOptions options,
      LoadLookup lookup) {
    this.transaction = new PointerTransaction(publisher, observed, options, lookup);
    this.loader = new ObjectLoader(publisher.store, publisher.environment);
    this.verifier = publisher.verifier;
    this.metadata = publisher.metadata;
    this.links = publisher.links;
    this.aborts = publisher.aborts;
    this.matcher = publisher.matcher;
    this.rules = publisher.rules;
    this.events = publisher.events;
    this.options = options;
    this.startVersion = transaction.getBaseVersion();
  }

  /** Declares that the caller had seen only {@code version}, and that only updates follow it. */
  void setStartVersion(long version) {
    startVersion = version;
  }

  public String getLoadId() {
    return transaction.getLookup().loadId();
  }

  /**
   * Returns the version to replace. For a load id that has already won, it is the original base.
   */
  public long getBaseVersion() {
    return transaction.getBaseVersion();
  }

  public SegmentPolicy getPolicy() {
    return transaction.getPointer().policy();
  }

  /** Returns the base version's object reference, or null if the segment is new or deleted. */
  public @Nullable SegmentVersion getBaseData() {
    return transaction.getBaseData();
  }

  /**
   * Returns the base version's ids, which are empty for a new or deleted segment. The first call
   * downloads the whole object into memory.
   */
  public SegmentObject readBase() {
    if (base == null) {
      SegmentVersion data = getBaseData();
      Optional.ofNullable(data).ifPresent(beforeBaseDownload);
      try {
        base = data == null ? SegmentObject.encode(IdSet.of()) : loader.loadObject(data);
      } catch (RoostException failure) {
        if (failure.getCode() == ErrorCode.VERSION_EXPIRED) {
          transaction.refreshPointer(); // Reports the conflict with the version that replaced it.
        }
        throw failure;
      }
    }
    return base;
  }

  /**
   * Supplies the object of {@link #getBaseData}, so that {@link #readBase} need not download it.
   */
  void setBase(SegmentObject base) {
    this.base = base;
  }

  void setListener(PointerTransaction.SwapListener listener) {
    transaction.setListener(listener);
  }

  /** Returns the result of the last {@link #applyUpdate}, if any. */
  @Nullable UpdatedSet getUpdatedSet() {
    return updatedSet;
  }

  /** Compares {@code ids} with the base version. */
  public SetDiff computeDiff(IdSet ids) {
    return findUpdatedSet(ids)
        .map(UpdatedSet::getDiff)
        .orElseGet(() -> SetDiff.compute(readBase(), ids));
  }

  /** Sets the callback that may reserve memory before {@link #readBase} downloads the object. */
  public void setBeforeBaseDownload(Consumer<SegmentVersion> callback) {
    beforeBaseDownload = callback;
  }

  /** Returns the base version's ids with {@code update} applied. */
  public IdSet applyUpdate(IdUpdate update) {
    updatedSet = new UpdatedSet(readBase(), update);
    return updatedSet;
  }

  /** As above, less the events that {@link Publisher#checkUpdate} found superseded. */
  public IdSet applyUpdate(PendingUpdate update) {
    return applyUpdate(
        update.hasEvents()
            ? IdUpdate.of(
                update
                    .getEvents()
                    .selectApplicable(readBase(), events.getState(getPointer()))
                    .dropSuperseded(_ -> 0))
            : update.getChange());
  }

  /**
   * Returns the base version's ids with {@code timed} applied, for {@link #checkGuards}. It may
   * read the history.
   */
  public IdSet applyReplacement(TimedReplacement timed) {
    replacement = timed;
    equalFreeze =
        timed
            .findEqualFreeze(metadata, links, getPointer(), events.getState(getPointer()))
            .orElse(null);
    return equalFreeze == null ? timed.computeIds(events, getPointer(), readBase()) : readBase();
  }

  VersionRecord publishReplacement(TimedReplacement timed) {
    Predicate<VersionRecord> isRepeat =
        record -> hasSameContent(record, timed.input, timed.derivation);
    if (isRepeated()) {
      return repeatVersion(isRepeat);
    }
    IdSet ids;
    try {
      ids = applyReplacement(timed);
    } catch (RoostException error) {
      if (!isRepeated()) {
        refuseLoad(() -> describeContent(timed.input), error);
      }
      return repeatVersion(isRepeat);
    }
    EventTimeState state = events.getState(getPointer()).withReplacement(timed.stamp);
    Map<String, String> notes = new HashMap<>(timed.details);
    if (equalFreeze != null) {
      notes.replaceAll(equalFreeze.notes()::getOrDefault);
    }
    notes.putAll(timed.derivation);
    notes.put(
        EventTimeState.NOTE,
        findUpdatedSet(ids)
            .map(updated -> updated.getUpdate().events())
            .map(state::withEvents)
            .orElse(state)
            .formatNote());
    return publishVersion(ids, notes, isRepeat);
  }

  /** Fails if an update would start from an empty set that the caller did not name as its base. */
  public void checkUpdateBase() {
    options.checkUpdateOptions();
    if (getBaseData() == null && options.baseVersion() == null && !isRepeated()) {
      throw createMissingBaseError(getSegment());
    }
  }

  static RoostException createMissingBaseError(String segment) {
    return new RoostException(
        ErrorCode.SEGMENT_NOT_FOUND,
        "segment "
            + segment
            + " has no version to add to or remove from; pass --base 0 to start from an empty set");
  }

  /** Publishes the base version with {@code update} applied. A repeat needs no base object. */
  public VersionRecord publishUpdate(IdUpdate update) {
    return publishUpdate(update, record -> hasUploaded(record) || matchesUpdate(update, record));
  }

  /** Returns whether this attempt, and no other of its load id, has published {@code record}. */
  boolean hasUploaded(VersionRecord record) {
    return transaction.hasUploaded(record);
  }

  private boolean matchesUpdate(IdUpdate update, VersionRecord record) {
    return matcher.matchesLoad(update, record, transaction.getLookup().storedId());
  }

  /**
   * Publishes the sum of several updates, each of which has passed its own guards.
   *
   * @param guard runs on the first pointer, and again after a policy change or an abort
   */
  VersionRecord publishCombined(IdUpdate update, String combinedLoads, Consumer<Pointer> guard) {
    IdSet ids = applyUpdate(update);
    Map<String, String> notes = collectNotes(ids.getCardinality() == 0);
    notes.put(VersionKind.UPDATE_NOTE, update.summary());
    notes.put(CombinedLoads.NOTE, combinedLoads);
    if (update.events() != null) {
      notes.put(
          EventTimeState.NOTE,
          events.getState(getPointer()).withEvents(update.events()).formatNote());
    }
    return transaction.publishVersion(ids, notes, () -> guard.accept(getPointer()), _ -> true);
  }

  VersionRecord publishUpdate(IdUpdate update, Predicate<VersionRecord> hasSameContent) {
    checkUpdateBase();
    if (update.events() != null) {
      throw new IllegalArgumentException("an update with event times needs an UpdateBatch");
    }
    IdSet ids = null;
    try {
      ids = isRepeated() ? null : applyUpdate(update);
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.VERSION_EXPIRED || !isRepeated()) {
        throw failure;
      }
    }
    return ids == null
        ? repeatVersion(hasSameContent)
        : publishVersion(ids, Map.of(), hasSameContent);
  }

  /**
   * Fails if {@link #publishIds} would refuse {@code ids}. It writes nothing, so it is not final.
   */
  public void checkGuards(IdSet ids) {
    Optional<AbortRecord> abort = findAbort(() -> describeContent(ids));
    if (abort.isPresent()) {
      throw abort.get().createError();
    }
    applyGuards(ids, false);
  }

  private Optional<AbortRecord> findAbort(Supplier<String> content) {
    IdUpdate update = updatedSet == null ? null : updatedSet.getUpdate();
    return aborts.findAbort(getPointer(), transaction.getLookup().name(), options, content, update);
  }

  private String describeContent(IdSet ids) {
    if (replacement != null) {
      return new TreeMap<>(replacement.derivation).toString();
    }
    return findUpdatedSet(ids)
        .map(updated -> updated.getUpdate().describeContent())
        .orElseGet(() -> ObjectUploader.computeDescriptor(ids).toString());
  }

  /** A repair needs no event time. */
  private void applyGuards(IdSet ids, boolean isRepair) {
    IdUpdate update =
        replacement == null ? findUpdatedSet(ids).map(UpdatedSet::getUpdate).orElse(null) : null;
    transaction.getLookup().checkReplay(update, matcher);
    var guards = new PublishGuards(getPointer(), options);
    if (replacement != null) {
      guards.checkEventTime(replacement.stamp, events.getCurrentTime());
      guards.checkNotEmpty(replacement.input.getCardinality(), false);
      if (readBase().getCardinality() > 0) {
        guards.checkNotEmpty(ids.getCardinality(), true);
      }
    } else {
      if (!isRepair) {
        guards.checkEventTime(
            update == null ? null : update.findMaxStamp(), events.getCurrentTime());
      }
      guards.checkNotEmpty(ids.getCardinality(), update != null);
    }
    checkRemovedCount(ids, _ -> computeDiff(ids).removedCount());
    if (update == null) {
      checkAdditionsKept(ids);
    }
  }

  /** Publishes {@code ids} as the base version's successor. See {@link Publisher} for outcomes. */
  public VersionRecord publishIds(IdSet ids) {
    return publishVersion(ids, Map.of(), record -> transaction.hasContent(record.data(), ids));
  }

  /** Publishes the base version's ids again without a parent, and with their event times. */
  public VersionRecord republishBase(Map<String, String> details) {
    Map<String, String> notes = new HashMap<>(details);
    EventTimeState.formatCopyNote(
            metadata, getPointer().gaps(), getPointer().history().getLast(), getPolicy())
        .ifPresent(note -> notes.put(EventTimeState.NOTE, note));
    return publishIds(readBase(), Map.of(VersionKind.ROLLBACK_NOTE, "0"), notes);
  }

  /**
   * As above, for ids that were computed from stored versions.
   *
   * @param derivation notes for the history that describe the computation. They identify a repeat
   *     of the load id, whose ids differ if it reads newer versions.
   * @param details further notes, in which a repeat may differ
   */
  public VersionRecord publishIds(
      IdSet ids, Map<String, String> derivation, Map<String, String> details) {
    Map<String, String> notes = new HashMap<>(details);
    notes.putAll(derivation);
    // A caller's note can have the name of a derivation's, but not of its details.
    return publishVersion(
        ids,
        notes,
        record ->
            hasSameContent(record, ids, derivation)
                && record.notes().keySet().containsAll(details.keySet()));
  }

  /**
   * Returns the version that a {@linkplain #isRepeated repeated} {@link #publishIds} would return.
   */
  public VersionRecord previewRepeat(IdSet ids, Map<String, String> derivation) {
    return transaction.checkRepeat(record -> hasSameContent(record, ids, derivation));
  }

  /** As above, for {@link #publishUpdate}. */
  public VersionRecord previewRepeat(IdUpdate update) {
    return transaction.checkRepeat(record -> matchesUpdate(update, record));
  }

  /** As above, for a replacement with an event time. */
  public VersionRecord previewRepeat(TimedReplacement timed) {
    return previewRepeat(timed.input, timed.derivation);
  }

  /** Fails with {@code conflict} if this load id has won a version that a rollback has undone. */
  public void checkNotUndone() {
    if (!isRepeated()) {
      transaction.getLookup().checkNotUndone();
    }
  }

  private boolean hasSameContent(VersionRecord record, IdSet ids, Map<String, String> derivation) {
    return derivation.isEmpty()
        ? transaction.hasContent(record.data(), ids)
        : record.notes().entrySet().containsAll(derivation.entrySet());
  }

  private VersionRecord publishVersion(
      IdSet ids, Map<String, String> extraNotes, Predicate<VersionRecord> hasSameContent) {
    Map<String, String> notes = collectNotes(ids.getCardinality() == 0 && options.allowEmpty());
    findUpdatedSet(ids)
        .ifPresent(updated -> notes.put(VersionKind.UPDATE_NOTE, updated.getUpdate().summary()));
    notes.putAll(extraNotes);
    if (options.allowRemovals()) {
      notes.put(VersionKind.ALLOW_REMOVALS_NOTE, "true");
    }
    Supplier<String> content = () -> describeContent(ids);
    boolean isRepair = extraNotes.containsKey(VersionKind.ROLLBACK_NOTE);
    return transaction.publishVersion(
        ids, notes, () -> runGuard(content, () -> applyGuards(ids, isRepair)), hasSameContent);
  }

  /**
   * Fails if the load was aborted or {@code guard} refuses it, once no attempt can commit. It
   * returns instead if another attempt has won, and the load {@link #isRepeated} then.
   *
   * @param content as in {@link LoadOptions#describeRequest}
   */
  private void runGuard(Supplier<String> content, Runnable guard) {
    Optional<AbortRecord> found = findAbort(content);
    if (found.isPresent()) {
      abortLoad(found.get(), found.get().createError());
    } else if (!getPolicy().equals(passedPolicy)) {
      try {
        guard.run();
        passedPolicy = getPolicy();
      } catch (RoostException error) {
        refuseLoad(content, error);
      }
    }
  }

  /** Throws {@code error}, unless it is a refusal and another attempt has won. */
  private void refuseLoad(Supplier<String> content, RoostException error) {
    // A generated load id has no other attempt. Version 0 has no policy that could change, and only
    // a replacement with an event time moves to a later base.
    if (!REFUSAL_CODES.contains(error.getCode())
        || options.loadId() == null
        || (getBaseVersion() == 0 && replacement == null)) {
      throw error;
    }
    String request = options.describeRequest(content.get());
    abortLoad(AbortLog.createRefusal(getLoadId(), request, error), error);
  }

  private void abortLoad(AbortRecord record, RoostException error) {
    if (aborts.abortLoad(transaction.getLookup().name(), record).committed() == null) {
      throw error;
    }
    transaction.refreshPointer();
  }

  /** Returns whether this load id has already won a version. */
  public boolean isRepeated() {
    return transaction.getCommitted() != null;
  }

  /**
   * Acknowledges a {@linkplain #isRepeated repeated} load without its ids, whose sources may have
   * been collected. If a rollback has undone it, this fails with {@code conflict}.
   *
   * @param hasSameContent tests the original version; false fails with {@code invalid_argument}
   */
  public VersionRecord repeatVersion(Predicate<VersionRecord> hasSameContent) {
    checkNotUndone();
    return transaction.repeatVersion(hasSameContent);
  }

  /**
   * Publishes a copy of the retained {@code version}, with the updates after the load's start.
   *
   * @param beforeDownload may reserve memory for that version's object
   */
  public VersionRecord publishRollback(long version, Consumer<SegmentVersion> beforeDownload) {
    return publishCopy(
        version,
        "rollback " + version,
        data -> {
          beforeDownload.accept(data);
          return loader.loadObject(data);
        });
  }

  /**
   * As above, for a version whose object is gone, as after a restore. Unlike a replacement with the
   * same ids, it undoes the later loads, so that a repeat of an addition applies again.
   *
   * @param versionIds the ids of {@code version}; others fail with {@code invalid_argument}
   */
  public VersionRecord publishRollback(long version, SegmentObject versionIds) {
    // Another request than the above, whose version_expired is final.
    return publishCopy(
        version,
        "rollback " + version + " with ids",
        data -> {
          if (!versionIds.getDescriptor().equals(data.object())) {
            throw Arguments.createError(
                "the %d ids of the input differ from the %d ids of %s@%d"
                    .formatted(
                        versionIds.getCardinality(),
                        data.object().cardinality(),
                        getSegment(),
                        version));
          }
          return versionIds;
        });
  }

  private VersionRecord publishCopy(
      long version, String request, Function<SegmentVersion, SegmentObject> objectReader) {
    if (getPointer().getVersion() == 0) {
      throw MetadataReader.createNotFoundError(getSegment());
    }
    Supplier<String> content = () -> request;
    if (version > getPointer().getVersion() && !isRepeated()) {
      runGuard(content, () -> metadata.readRecord(getPointer(), version));
    }
    SegmentVersion data = metadata.readRecord(getPointer(), version).data();
    if (data == null) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "version " + version + " of " + getSegment() + " is a tombstone and has no content");
    }
    Predicate<VersionRecord> isCopy =
        record ->
            record.notes().containsKey(VersionKind.ROLLBACK_NOTE)
                && record.version() > version
                && record.data() != null
                && (record.data().object().equals(data.object())
                    || VersionKind.findRollbackTarget(record).equals(OptionalLong.of(version)));
    if (isRepeated()) {
      return repeatVersion(isCopy);
    }
    transaction.getLookup().checkNotUndone();
    long seenVersion = Math.max(startVersion, version);
    IdUpdate laterUpdates = rules.readUpdates(getPointer(), seenVersion);
    UpdatedSet ids;
    try {
      ids = new UpdatedSet(objectReader.apply(data), laterUpdates);
    } catch (RoostException error) {
      refuseLoad(content, error); // Another attempt may have read the object before it expired.
      return repeatVersion(isCopy);
    }
    Map<String, String> notes = collectNotes(ids.getCardinality() == 0);
    notes.put(VersionKind.ROLLBACK_NOTE, Long.toString(version));
    if (seenVersion < getBaseVersion()) {
      notes.put(VersionKind.REAPPLIED_NOTE, Long.toString(seenVersion));
    }
    Runnable guard =
        () -> {
          new PublishGuards(getPointer(), options).checkEventTime(null, events.getCurrentTime());
          checkRemovedCount(
              ids, current -> SetDiff.countRemovedIds(verifier, current, ids::decodeChunk));
        };
    return transaction.publishVersion(ids, notes, () -> runGuard(content, guard), isCopy);
  }

  /** Deletes the segment. Its policy treats that as removing every id. */
  public VersionRecord publishTombstone() {
    transaction.getLookup().checkNotUndone();
    if (startVersion < getBaseVersion()) {
      throw rules.createConflict(startVersion, "was updated at version " + getBaseVersion());
    }
    return transaction.publishVersion(
        null,
        collectNotes(false),
        () -> runGuard(() -> "deletion", this::checkDeletion),
        VersionRecord::isDeleted);
  }

  /** As above, but fails with {@code conflict} unless the policy is still {@code judged}. */
  public VersionRecord publishExpiry(RevisedPolicy judged) {
    Runnable guard =
        () -> {
          if (!getPointer().settings().revisedPolicy().equals(judged)) {
            throw rules.createConflict(startVersion, "had a policy change");
          }
          checkDeletion();
        };
    return transaction.publishVersion(null, collectNotes(false), guard, VersionRecord::isDeleted);
  }

  private void checkDeletion() {
    if (getBaseData() == null) {
      throw new RoostException(
          ErrorCode.SEGMENT_NOT_FOUND,
          "segment "
              + getSegment()
              + (getBaseVersion() == 0 ? " does not exist" : " is already deleted"));
    }
    checkRemovedCount(IdSet.of(), current -> current.object().cardinality());
  }

  private Pointer getPointer() {
    return transaction.getPointer();
  }

  private Map<String, String> collectNotes(boolean isEmpty) {
    Map<String, String> notes = options.copyStoredNotes();
    if (isEmpty) {
      notes.put("allow_empty", "true");
    }
    if (options.overridePolicy()) {
      notes.put("override_policy", "true");
    }
    return notes;
  }

  private Optional<UpdatedSet> findUpdatedSet(IdSet ids) {
    return ids instanceof UpdatedSet updated && updated.getBase().equals(base)
        ? Optional.of(updated)
        : Optional.empty();
  }

  /** Returns the addition because of which this load may drop no id, or 0. */
  private long findProtectedVersion() {
    if (options.allowRemovals() || options.baseVersion() != null || getBaseData() == null) {
      return 0;
    }
    if (protectedVersion == null) {
      protectedVersion = links.findProtectedAddition(getPointer());
    }
    return protectedVersion;
  }

  private void checkAdditionsKept(IdSet ids) {
    long removedCount =
        isRepeated() || findProtectedVersion() == 0 ? 0 : computeDiff(ids).removedCount();
    if (removedCount > 0) {
      throw new RoostException(
          ErrorCode.GUARD_REFUSED,
          "the load would remove %d of the ids of %s@%d, and its input may predate the addition at version %d; use --add to keep them, or --allow-removals to remove them"
              .formatted(removedCount, getSegment(), getBaseVersion(), findProtectedVersion()));
    }
  }

  private void checkRemovedCount(IdSet ids, ToLongFunction<SegmentVersion> removedIdCounter) {
    SegmentVersion data = getBaseData();
    if (data != null) {
      long baseCount = data.object().cardinality();
      new PublishGuards(getPointer(), options)
          .checkRemovedCount(
              baseCount,
              () -> ids.getCardinality() == 0 ? baseCount : removedIdCounter.applyAsLong(data));
    }
  }

  private String getSegment() {
    return transaction.getPointer().segment();
  }
}
