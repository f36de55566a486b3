package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectLoader;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.SegmentVersion;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One attempt to replace a fixed base version, with the publish guards. Not thread-safe. */
public final class Load {
  private final PointerTransaction transaction;
  private final ObjectLoader loader;
  private final ObjectVerifier verifier;
  private final MetadataReader metadata;
  private final HistoryLinks links;
  private final LoadOptions options;
  private Consumer<SegmentVersion> beforeBaseDownload = _ -> {};
  private @Nullable SegmentObject base;
  private @Nullable Long protectedVersion;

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
    this.options = options;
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
    return new UpdatedSet(readBase(), update);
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
    return publishUpdate(
        update, Map.of(), record -> update.matchesLoad(record, transaction.getLookup().storedId()));
  }

  VersionRecord publishUpdate(
      IdUpdate update, Map<String, String> notes, Predicate<VersionRecord> hasSameContent) {
    checkUpdateBase();
    IdSet ids = null;
    try {
      ids = isRepeated() ? null : applyUpdate(update);
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.VERSION_EXPIRED || !isRepeated()) {
        throw failure;
      }
    }
    return ids == null ? repeatVersion(hasSameContent) : publishVersion(ids, notes, hasSameContent);
  }

  /** Fails if {@link #publishIds} would refuse {@code ids}. It writes nothing. */
  public void checkGuards(IdSet ids) {
    IdUpdate update = findUpdatedSet(ids).map(UpdatedSet::getUpdate).orElse(null);
    transaction.getLookup().checkReplay(update);
    if (ids.getCardinality() == 0 && !options.allowEmpty()) {
      throw new RoostException(
          ErrorCode.GUARD_REFUSED,
          (update == null ? "the input for " : "the result for ")
              + getSegment()
              + " has no ids; use --allow-empty to publish an empty set");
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
    return publishVersion(ids, notes, record -> hasSameContent(record, ids, derivation));
  }

  /**
   * Returns the version that a {@linkplain #isRepeated repeated} {@link #publishIds} would return.
   */
  public VersionRecord previewRepeat(IdSet ids, Map<String, String> derivation) {
    return transaction.checkRepeat(record -> hasSameContent(record, ids, derivation));
  }

  /** As above, for {@link #publishUpdate}. */
  public VersionRecord previewRepeat(IdUpdate update) {
    return transaction.checkRepeat(
        record -> update.matchesLoad(record, transaction.getLookup().storedId()));
  }

  /** Fails with {@code conflict} if this load id has won a version that a rollback has undone. */
  public void checkNotUndone() {
    if (!isRepeated()) {
      transaction.getLookup().checkReplay(null);
    }
  }

  private boolean hasSameContent(VersionRecord record, IdSet ids, Map<String, String> derivation) {
    return derivation.isEmpty()
        ? transaction.hasContent(record.data(), ids)
        : record.notes().entrySet().containsAll(derivation.entrySet());
  }

  private VersionRecord publishVersion(
      IdSet ids, Map<String, String> extraNotes, Predicate<VersionRecord> hasSameContent) {
    Map<String, String> notes = collectNotes(ids.getCardinality() == 0);
    findUpdatedSet(ids)
        .ifPresent(updated -> notes.put(VersionKind.UPDATE_NOTE, updated.getUpdate().summary()));
    notes.putAll(extraNotes);
    if (options.allowRemovals()) {
      notes.put(VersionKind.ALLOW_REMOVALS_NOTE, "true");
    }
    return transaction.publishVersion(ids, notes, () -> checkGuards(ids), hasSameContent);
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
   * Publishes a copy of the retained {@code version}.
   *
   * @param beforeDownload may reserve memory for that version's object
   */
  public VersionRecord publishRollback(long version, Consumer<SegmentVersion> beforeDownload) {
    if (getPointer().getVersion() == 0) {
      throw MetadataReader.createNotFoundError(getSegment());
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
                && record.data().object().equals(data.object());
    if (isRepeated()) {
      return repeatVersion(isCopy);
    }
    transaction.getLookup().checkReplay(null);
    beforeDownload.accept(data);
    SegmentObject ids = loader.loadObject(data);
    Map<String, String> notes = collectNotes(ids.getCardinality() == 0);
    notes.put(VersionKind.ROLLBACK_NOTE, Long.toString(version));
    return transaction.publishVersion(
        ids,
        notes,
        () -> checkRemovedCount(ids, current -> SetDiff.countRemovedIds(verifier, current, ids)),
        isCopy);
  }

  /** Deletes the segment. Its policy treats that as removing every id. */
  public VersionRecord publishTombstone() {
    transaction.getLookup().checkReplay(null);
    return transaction.publishVersion(
        null,
        collectNotes(false),
        () -> {
          if (getBaseData() == null) {
            throw new RoostException(
                ErrorCode.SEGMENT_NOT_FOUND,
                "segment "
                    + getSegment()
                    + (getBaseVersion() == 0 ? " does not exist" : " is already deleted"));
          }
          checkRemovedCount(IdSet.of(), current -> current.object().cardinality());
        },
        VersionRecord::isDeleted);
  }

  private Pointer getPointer() {
    return transaction.getPointer();
  }

  private Map<String, String> collectNotes(boolean isEmpty) {
    Map<String, String> notes = new HashMap<>(options.notes());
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
    long baseCount = data == null ? 0 : data.object().cardinality();
    long maxRemovedCount = getPolicy().getMaxRemovedCount(baseCount);
    if (data == null || options.overridePolicy() || maxRemovedCount == baseCount) {
      return;
    }
    long removedCount = ids.getCardinality() == 0 ? baseCount : removedIdCounter.applyAsLong(data);
    if (removedCount > maxRemovedCount) {
      throw new RoostException(
          ErrorCode.GUARD_REFUSED,
          "the load would remove %d of the %d ids of %s@%d, but the policy's max-removed-share of %s allows %d; use --override-policy to publish anyway"
              .formatted(
                  removedCount,
                  baseCount,
                  getSegment(),
                  getBaseVersion(),
                  getPolicy().maxRemovedShare(),
                  maxRemovedCount));
    }
  }

  private String getSegment() {
    return transaction.getPointer().segment();
  }
}
