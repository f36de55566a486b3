package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;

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

  /** Bounds the reads of a removal or rollback, for which the later updates of its segment wait. */
  private static final int MAX_SKIPPED_VERSION_COUNT = 1024;

  private final SegmentPublisher publisher;

  RebaseRules(SegmentPublisher publisher) {
    this.publisher = publisher;
  }

  /** Fails if the caller's {@code version}, the value of {@code parameter}, does not exist yet. */
  static void checkVersionExists(Pointer pointer, String parameter, long version) {
    if (version > pointer.getVersion()) {
      throw new FutureVersionException(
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
   * Reports each of the uncommitted {@code updates} that may not be applied to {@code pointer}. A
   * removal conflicts with a version after its start that may have added one of its ids. All
   * removals share one read of such a version. An update with event times drops the superseded
   * ones.
   *
   * @param knownUpdates updates whose ids need not be read, by their objects
   * @param onFailure is thread-safe, and may be called several times for an update
   */
  void checkUpdates(
      Pointer pointer,
      List<PendingUpdate> updates,
      Map<SegmentVersion, IdUpdate> knownUpdates,
      BiConsumer<PendingUpdate, RoostException> onFailure) {
    List<PendingUpdate> removals = new ArrayList<>();
    List<PendingUpdate> timedUpdates = new ArrayList<>();
    for (PendingUpdate update : updates) {
      try {
        update.checkBase(pointer, this);
        if (update.hasEvents()) {
          if (update.getChange().hasRemoval()) {
            update.options.checkCaller();
          }
          timedUpdates.add(update);
        } else if (update.getChange().hasRemoval()) {
          checkOnlyUpdates(pointer, update.startVersion);
          checkVersionCount(pointer, update.startVersion);
          update.options.checkCaller();
          removals.add(update);
        }
      } catch (RoostException failure) {
        onFailure.accept(update, failure);
      }
    }
    if (!timedUpdates.isEmpty()) {
      publisher.events.searchUpdates(pointer, timedUpdates, onFailure);
    }
    long checkedVersion =
        removals.stream()
            .mapToLong(removal -> removal.checkedVersion)
            .reduce(pointer.getVersion(), Math::min);
    publisher.environment.forEachInParallel(
        listVersions(pointer, checkedVersion),
        SegmentPublisher.HISTORY_READ_PARALLELISM,
        version ->
            checkAddedIds(
                pointer,
                version,
                removals.stream().filter(removal -> removal.checkedVersion < version).toList(),
                knownUpdates,
                onFailure));
    removals.forEach(removal -> removal.checkedVersion = pointer.getVersion());
  }

  /** Returns the sum of the versions after {@code startVersion}, all of which are updates. */
  IdUpdate readUpdates(Pointer pointer, long startVersion) {
    checkVersionCount(pointer, startVersion);
    var fold = new UpdateFold();
    listVersions(pointer, startVersion).stream()
        .gather(Gatherers.windowFixed(SegmentPublisher.HISTORY_READ_PARALLELISM))
        .forEachOrdered(versions -> {
          Map<Long, UpdateIds> updates = new ConcurrentSkipListMap<>();
          publisher.environment.forEachInParallel(
              versions,
              versions.size(),
              version -> updates.put(version, readUpdateIds(pointer, version)));
          updates.forEach((version, ids) -> {
            if (ids.added().isEmpty() || ids.removed().isEmpty()) {
              throw createConflict(
                  startVersion, "had an update of unrecorded ids at version " + version);
            }
            fold.appendUpdate(IdSet.of(ids.added().get()), IdSet.of(ids.removed().get()));
          });
        });
    return fold.buildUpdate();
  }

  RoostException createAdditionConflict(PendingUpdate removal, int id, long version) {
    return createConflict(
        removal.startVersion,
        "had an addition of id " + Integer.toUnsignedString(id) + " at version " + version);
  }

  private static List<Long> listVersions(Pointer pointer, long startVersion) {
    return pointer.gaps().streamVersions(startVersion, pointer.getVersion()).boxed().toList();
  }

  private UpdateIds readUpdateIds(Pointer pointer, long version) {
    return UpdateIds.readIds(
        publisher.metadata, publisher.metadata.readRecordOrLost(pointer, version));
  }

  private void checkVersionCount(Pointer pointer, long startVersion) {
    if (pointer.gaps().countVersions(startVersion, pointer.getVersion())
        > MAX_SKIPPED_VERSION_COUNT) {
      throw createConflict(startVersion, "had over " + MAX_SKIPPED_VERSION_COUNT + " updates");
    }
  }

  private void checkAddedIds(
      Pointer pointer,
      long version,
      List<PendingUpdate> removals,
      Map<SegmentVersion, IdUpdate> knownUpdates,
      BiConsumer<PendingUpdate, RoostException> onFailure) {
    Optional<int[]> addedIds;
    try {
      VersionRecord record = publisher.metadata.readRecordOrLost(pointer, version);
      if (!VersionKind.ADDITION.matchesRecord(record)) {
        return;
      }
      IdUpdate known = record.data() == null ? null : knownUpdates.get(record.data());
      addedIds =
          known == null
              ? UpdateIds.readIds(publisher.metadata, record).added()
              : Optional.of(UpdateIds.listIds(known.added()));
    } catch (RoostException failure) {
      removals.forEach(removal -> onFailure.accept(removal, failure));
      return;
    }
    for (PendingUpdate removal : removals) {
      if (addedIds.isEmpty()) {
        onFailure.accept(
            removal,
            createConflict(
                removal.startVersion, "had an addition of unrecorded ids at version " + version));
      } else {
        Arrays.stream(addedIds.get())
            .filter(removal.getChange().removed()::contains)
            .findFirst()
            .ifPresent(
                id -> onFailure.accept(removal, createAdditionConflict(removal, id, version)));
      }
    }
  }

  RoostException createConflict(long startVersion, String event) {
    return new RoostException(
        ErrorCode.CONFLICT,
        "segment %s %s, after this load started at version %d"
            .formatted(publisher.segment, event, startVersion));
  }
}
