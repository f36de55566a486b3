package io.roost.storage.publish;

import io.roost.bitmap.SegmentObject;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;

/**
 * Decides whether a load may be built on a later version than its start version. Thread-safe.
 *
 * <p>Invariant: a conflict depends only on the load and on committed versions after its start, and
 * all of those up to its base are checked before an attempt. So once one attempt has a conflict, no
 * attempt in any process can commit. Losing a compare-and-swap is no conflict, since another
 * attempt may win the next one.
 */
final class RebaseRules {
  private static final int MAX_ATTEMPT_COUNT = 64;

  /** Bounds the reads of a removal, for which the later updates of its segment wait. */
  private static final int MAX_SKIPPED_VERSION_COUNT = 1024;

  private final SegmentPublisher publisher;

  RebaseRules(SegmentPublisher publisher) {
    this.publisher = publisher;
  }

  /** Fails if the caller's {@code version}, the value of {@code parameter}, does not exist yet. */
  static void checkVersionExists(Pointer pointer, String parameter, long version) {
    if (version > pointer.getVersion()) {
      throw Arguments.createError(
          "%s is %d, but segment %s is only at version %d"
              .formatted(parameter, version, pointer.segment(), pointer.getVersion()));
    }
  }

  void checkLossCount(int lossCount) {
    if (lossCount == MAX_ATTEMPT_COUNT) {
      throw new RoostException(
          ErrorCode.OVERLOADED,
          "other loads replaced the base of a load of %s %d times"
              .formatted(publisher.segment, lossCount));
    }
  }

  /** The rule of every update. */
  void checkNoDeletion(Pointer pointer, long startVersion) {
    var deletion = publisher.links.findLatest(pointer, startVersion, VersionKind.DELETION);
    if (deletion.isPresent()) {
      throw new RoostException(
          ErrorCode.SEGMENT_NOT_FOUND,
          "segment %s was deleted at version %d, after this load started at version %d"
              .formatted(publisher.segment, deletion.get().version(), startVersion));
    }
  }

  boolean hasRollback(Pointer pointer, long startVersion) {
    return publisher.links.findLatest(pointer, startVersion, VersionKind.ROLLBACK).isPresent();
  }

  /** The rule of removals, rollbacks and deletions. */
  void checkOnlyUpdates(Pointer pointer, long startVersion) {
    var overwrite = publisher.links.findLatest(pointer, startVersion, VersionKind.OVERWRITE);
    if (overwrite.isPresent()) {
      throw createConflict(startVersion, "was replaced at version " + overwrite.get().version());
    }
  }

  /**
   * Fails if a version after {@code startVersion} may have added one of the {@code removed} ids.
   *
   * @param checkedVersion the base of an earlier attempt that passed this check, or 0
   */
  void checkRemoval(
      Pointer pointer, long startVersion, long checkedVersion, SegmentObject removed) {
    checkOnlyUpdates(pointer, startVersion);
    if (pointer.gaps().countVersions(startVersion, pointer.getVersion())
        > MAX_SKIPPED_VERSION_COUNT) {
      throw createConflict(startVersion, "had over " + MAX_SKIPPED_VERSION_COUNT + " updates");
    }
    publisher.environment.forEachInParallel(
        pointer
            .gaps()
            .streamVersions(Math.max(startVersion, checkedVersion), pointer.getVersion())
            .boxed()
            .toList(),
        SegmentPublisher.HISTORY_READ_PARALLELISM,
        version -> {
          VersionRecord record = publisher.metadata.readRecordOrLost(pointer, version);
          if (VersionKind.ADDITION.matchesRecord(record)) {
            checkAddedIds(record, startVersion, removed);
          }
        });
  }

  private void checkAddedIds(VersionRecord addition, long startVersion, SegmentObject removed) {
    String event = "had an addition of %s at version " + addition.version();
    int[] addedIds =
        UpdateIds.readAddedIds(publisher.metadata, addition)
            .orElseThrow(() -> createConflict(startVersion, event.formatted("unrecorded ids")));
    for (int id : addedIds) {
      if (removed.contains(id)) {
        throw createConflict(startVersion, event.formatted("id " + Integer.toUnsignedString(id)));
      }
    }
  }

  private RoostException createConflict(long startVersion, String event) {
    return new RoostException(
        ErrorCode.CONFLICT,
        "segment %s %s, after this load started at version %d"
            .formatted(publisher.segment, event, startVersion));
  }
}
