package io.roost.storage.publish;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.SegmentObject;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A load that adds or removes ids and names no base. It is applied to whichever version is current
 * when it commits. If it only adds, it never conflicts; a removal conflicts with a version after
 * its start that may have added one of its ids. Set its change, then publish it in an {@link
 * UpdateBatch}.
 */
public final class PendingUpdate {
  final LoadOptions options;
  final CompletableFuture<VersionRecord> result = new CompletableFuture<>();
  final long startVersion;

  /** The version as of which {@code lookup} holds. The first comes from an unverified pointer. */
  long searchedVersion;

  /** Each attempt of the batch brings it up to that attempt's base. */
  LoadLookup lookup;

  private final String segment;
  private final @Nullable SegmentVersion startData;

  /** No version after the start and up to this one conflicts with the removal. */
  private long checkedVersion;

  private @Nullable IdUpdate change;

  PendingUpdate(Pointer pointer, long startVersion, LoadLookup lookup, LoadOptions options) {
    this.segment = pointer.segment();
    this.startVersion = startVersion;
    this.searchedVersion = pointer.getVersion();
    this.startData = pointer.getData();
    this.lookup = lookup;
    this.options = options;
  }

  public String getSegment() {
    return segment;
  }

  /** Returns the object that was current at the start, or null for a new or deleted segment. */
  public @Nullable SegmentVersion getStartData() {
    return startData;
  }

  public void setChange(IdUpdate change) {
    this.change = change;
  }

  /** Waits for the batch that took this update. See {@link Publisher} for the outcomes. */
  public VersionRecord awaitResult() {
    StorageEnvironment.joinFuture(result);
    return result.join();
  }

  IdUpdate getChange() {
    return requireNonNull(change, "setChange was not called");
  }

  /** Fails unless this update, which has not committed, may be applied to {@code pointer}. */
  void checkBase(Pointer pointer, RebaseRules rules) {
    lookup.checkReplay(getChange());
    rules.checkNoDeletion(pointer, startVersion);
    if (startData == null || pointer.getData() == null) {
      throw Load.createMissingBaseError(segment);
    }
    if (getChange().hasRemoval()) {
      rules.checkRemoval(pointer, startVersion, checkedVersion, getChange().removed());
      checkedVersion = pointer.getVersion();
      options.checkCaller();
    }
  }

  /** Runs the origin's {@link LoadOrigin.AdditionCheck}, which may read the store. */
  void checkOrigin(Pointer pointer, RebaseRules rules) {
    LoadOrigin origin = options.origin();
    if (origin != null && lookup.committed() == null && !getChange().hasRemoval()) {
      try {
        origin
            .additionCheck()
            .checkAttempt(
                pointer, lookup.undone() != null && rules.hasRollback(pointer, startVersion));
      } catch (RoostException failure) {
        result.completeExceptionally(failure);
      }
    }
  }

  /** Both need equal notes. A removal needs the other to be an addition of other ids. */
  boolean canShareVersion(PendingUpdate other) {
    if (!getSharedNotes().equals(other.getSharedNotes())) {
      return false;
    }
    if (!getChange().hasRemoval()) {
      return !other.getChange().hasRemoval() || other.canShareVersion(this);
    }
    SegmentObject added = other.getChange().added();
    return !other.getChange().hasRemoval()
        && SetDiff.compute(getChange().removed(), added).addedCount() == added.getCardinality();
  }

  /** Omits a writer's {@code mode}, which the summary of each load's change shows too. */
  private Map<String, String> getSharedNotes() {
    Map<String, String> notes = new HashMap<>(options.notes());
    notes.remove("mode");
    return notes;
  }

  String formatEntry() {
    return CombinedLoads.formatEntry(lookup.storedId(), getChange().summary());
  }

  /** Completes the load with the announced version that its load id has won. */
  void acknowledgeVersion(VersionRecord record) {
    if (getChange().matchesLoad(record, lookup.storedId())) {
      result.complete(record);
    } else {
      result.completeExceptionally(lookup.createReuseError(record));
    }
  }
}
