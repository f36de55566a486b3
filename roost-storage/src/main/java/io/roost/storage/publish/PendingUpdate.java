package io.roost.storage.publish;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.SegmentObject;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A load that adds or removes ids and names no base. If it only adds, it is applied to whichever
 * version is current when it commits, so it never conflicts. Set its change, then publish it in an
 * {@link UpdateBatch}.
 */
public final class PendingUpdate {
  final String loadId;
  final LoadOptions options;
  final CompletableFuture<VersionRecord> result = new CompletableFuture<>();

  /** The version at the start of the load. The load fails if a later one is a tombstone. */
  final long startVersion;

  /** The version that {@code loadId} had won according to the unverified pointer, or 0. */
  final long repeatedVersion;

  private final String segment;
  private final @Nullable SegmentVersion startData;
  private @Nullable IdUpdate change;

  PendingUpdate(Pointer pointer, String loadId, LoadOptions options, long repeatedVersion) {
    this.segment = pointer.segment();
    this.startVersion = pointer.getVersion();
    this.startData = pointer.getData();
    this.loadId = loadId;
    this.options = options.withLoadId(loadId);
    this.repeatedVersion = repeatedVersion;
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

  /** Additions need equal notes. A removal needs the other to be an addition of other ids. */
  boolean canShareVersion(PendingUpdate other) {
    if (!getChange().hasRemoval()) {
      return other.getChange().hasRemoval()
          ? other.canShareVersion(this)
          : options.notes().equals(other.options.notes());
    }
    SegmentObject added = other.getChange().added();
    return !other.getChange().hasRemoval()
        && SetDiff.compute(getChange().removed(), added).addedCount() == added.getCardinality();
  }

  String formatEntry() {
    return CombinedLoads.formatEntry(loadId, getChange().summary());
  }

  /** Completes the load with the announced version that its load id has won. */
  void acknowledgeVersion(VersionRecord record) {
    if (getChange().matchesLoad(record, loadId)) {
      result.complete(record);
    } else {
      result.completeExceptionally(PointerTransaction.createReuseError(loadId, record));
    }
  }
}
