package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectLoader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.VersionRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One attempt to replace a fixed base version, with the publish guards. Not thread-safe. */
public final class Load {
  private final PointerTransaction transaction;
  private final ObjectLoader loader;
  private final LoadOptions options;
  private @Nullable SegmentObject base;

  Load(PointerTransaction transaction, ObjectLoader loader, LoadOptions options) {
    this.transaction = transaction;
    this.loader = loader;
    this.options = options;
  }

  public String getLoadId() {
    return transaction.getLoadId();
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
    return ids instanceof UpdatedSet updated && updated.getBase().equals(base)
        ? updated.getDiff()
        : SetDiff.compute(readBase(), ids);
  }

  /** Returns the base version's ids with {@code update} applied. */
  public IdSet applyUpdate(IdUpdate update) {
    return new UpdatedSet(readBase(), update);
  }

  /** Fails if an update would start from an empty set that the caller did not name as its base. */
  public void checkUpdateBase() {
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
        update,
        Map.of(IdUpdate.NOTE, update.summary()),
        record -> update.matchesLoad(record, getLoadId()));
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

  /** Fails with {@code guard_refused} if {@link #publishIds} would. It writes nothing. */
  public void checkGuards(IdSet ids) {
    if (ids.getCardinality() == 0 && !options.allowEmpty()) {
      throw new RoostException(
          ErrorCode.GUARD_REFUSED,
          "the input for "
              + getSegment()
              + " has no ids; use --allow-empty to publish an empty set");
    }
    checkRemovedCount(ids);
  }

  /** Publishes {@code ids} as the base version's successor. See {@link Publisher} for outcomes. */
  public VersionRecord publishIds(IdSet ids) {
    return publishIds(ids, Map.of());
  }

  /**
   * As above, for ids that were computed from stored versions.
   *
   * @param derivation notes for the history that describe the computation. They identify a repeat
   *     of the load id, whose ids differ if it reads newer versions.
   */
  public VersionRecord publishIds(IdSet ids, Map<String, String> derivation) {
    return publishVersion(
        ids,
        derivation,
        record ->
            derivation.isEmpty()
                ? transaction.hasContent(record.data(), ids)
                : record.notes().entrySet().containsAll(derivation.entrySet()));
  }

  private VersionRecord publishVersion(
      IdSet ids, Map<String, String> extraNotes, Predicate<VersionRecord> hasSameContent) {
    Map<String, String> notes = collectNotes(ids.getCardinality() == 0);
    notes.putAll(extraNotes);
    return transaction.publishVersion(ids, notes, () -> checkGuards(ids), hasSameContent);
  }

  /** Returns whether this load id has already won a version. */
  public boolean isRepeated() {
    return transaction.getCommitted() != null;
  }

  /**
   * Acknowledges a {@linkplain #isRepeated repeated} load without its ids, whose sources may have
   * been collected.
   *
   * @param hasSameContent tests the original version; false fails with {@code invalid_argument}
   */
  public VersionRecord repeatVersion(Predicate<VersionRecord> hasSameContent) {
    return transaction.repeatVersion(hasSameContent);
  }

  VersionRecord publishTombstone() {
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
          checkRemovedCount(IdSet.of());
        },
        VersionRecord::isDeleted);
  }

  Pointer getPointer() {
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

  private void checkRemovedCount(IdSet ids) {
    SegmentVersion data = getBaseData();
    long baseCount = data == null ? 0 : data.object().cardinality();
    long maxRemovedCount = getPolicy().getMaxRemovedCount(baseCount);
    if (options.overridePolicy() || maxRemovedCount == baseCount) {
      return;
    }
    long removedCount = ids.getCardinality() == 0 ? baseCount : computeDiff(ids).removedCount();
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
