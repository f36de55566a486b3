package io.roost.faults.check;

import io.roost.faults.trace.Event;
import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Update;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The model of one segment under the update rules: each version's loads and expected ids. */
final class UpdateHistory {
  private record Version(List<Update> updates, Set<Long> ids) {}

  /** The commit times and the ancestry. */
  final SegmentHistory timeline = new SegmentHistory();

  private final List<Version> versions = new ArrayList<>(List.of(new Version(List.of(), Set.of())));

  /** Appends the version that applies {@code updates} in their order. */
  void appendVersion(List<Update> updates, long startVersion, long startMicros) {
    long baseVersion = timeline.getLatestVersion();
    Update first = updates.getFirst();
    Set<Long> ids = computeIds(first, startVersion, baseVersion);
    for (Update update : updates.subList(1, updates.size())) {
      ids = applyUpdate(update, ids);
    }
    versions.add(new Version(updates, ids));
    timeline.appendVersion(null, startMicros);
    if (first.kind() == LoadKind.ROLLBACK) {
      timeline.markRollback(first.targetVersion(), Math.min(startVersion, baseVersion));
    }
  }

  /** A rollback applies the updates after its start again. */
  private Set<Long> computeIds(Update update, long startVersion, long baseVersion) {
    Set<Long> ids = applyUpdate(update, getIds(baseVersion));
    if (update.kind() == LoadKind.ROLLBACK) {
      for (Update later : findUpdates(startVersion, baseVersion).toList()) {
        ids = applyUpdate(later, ids);
      }
    }
    return ids;
  }

  private Stream<Update> findUpdates(long startVersion, long lastVersion) {
    return LongStream.rangeClosed(startVersion + 1, lastVersion)
        .mapToObj(this::getUpdates)
        .flatMap(List::stream);
  }

  private Set<Long> applyUpdate(Update update, Set<Long> baseIds) {
    Set<Long> ids =
        new HashSet<>(
            switch (update.kind()) {
              case ADD, REMOVE -> baseIds;
              case ROLLBACK, QUERY -> getIds(update.targetVersion());
              case REPLACE, DELETE -> Set.<Long>of();
            });
    if (update.kind() == LoadKind.REMOVE) {
      ids.removeAll(update.ids());
    } else {
      ids.addAll(update.ids());
    }
    return ids;
  }

  List<Update> getUpdates(long version) {
    return versions.get((int) version).updates();
  }

  Set<Long> getIds(long version) {
    return versions.get((int) version).ids();
  }

  /** Returns whether the segment does not exist at {@code version}. */
  boolean isAbsent(long version) {
    return version == 0 || getUpdates(version).getFirst().kind() == LoadKind.DELETE;
  }

  boolean hasAddition(long version) {
    return getUpdates(version).stream().anyMatch(update -> update.kind() == LoadKind.ADD);
  }

  boolean matchesRead(Event.UpdateRead read) {
    return read.outcome()
            == (isAbsent(read.version()) ? Outcome.SEGMENT_NOT_FOUND : Outcome.SUCCESS)
        && read.ids().equals(getIds(read.version()));
  }

  /** Returns the versions up to {@code lastVersion} that applied {@code update}. */
  LongStream findVersions(Update update, long lastVersion) {
    return LongStream.rangeClosed(1, lastVersion)
        .filter(version ->
            getUpdates(version).stream().anyMatch(other -> other.loadId().equals(update.loadId())));
  }

  /** Returns whether {@code version} or one of its ancestors applied {@code update}. */
  boolean isInEffect(Update update, long version) {
    return findVersions(update, version).anyMatch(applied -> !timeline.isUndone(applied, version));
  }

  /** Returns whether {@code update} was applied up to {@code version}, but by no ancestor of it. */
  boolean isUndone(Update update, long version) {
    return findVersions(update, version).findAny().isPresent() && !isInEffect(update, version);
  }

  /** Returns whether {@code update} needs a waiver of the guard on {@code baseVersion}. */
  boolean dropsGuardedIds(Update update, long baseVersion) {
    return update.replacesContent()
        && isGuarded(baseVersion)
        && dropsIds(update, baseVersion, baseVersion);
  }

  boolean dropsIds(Update update, long startVersion, long baseVersion) {
    return !computeIds(update, startVersion, baseVersion).containsAll(getIds(baseVersion));
  }

  /** Returns whether an addition follows the last load that allowed removals and is not undone. */
  private boolean isGuarded(long baseVersion) {
    for (long version = baseVersion; version > 0; version--) {
      if (hasAddition(version)) {
        return true;
      }
      if (getUpdates(version).getFirst().allowsRemovals()
          && !timeline.isUndone(version, baseVersion)) {
        return false;
      }
    }
    return false;
  }

  /** Returns whether {@code update} may move from {@code startVersion} to {@code baseVersion}. */
  boolean canRebase(Update update, long startVersion, long baseVersion) {
    return findUpdates(startVersion, baseVersion).allMatch(other -> canFollow(update, other));
  }

  /** Returns whether {@code update} may also follow the loads before it in {@code version}. */
  boolean canCommit(Update update, long startVersion, long version) {
    List<Update> updates = getUpdates(version);
    return canRebase(update, Math.min(startVersion, version - 1), version - 1)
        && updates.subList(0, updates.indexOf(update)).stream()
            .allMatch(other -> canFollow(update, other));
  }

  private static boolean canFollow(Update update, Update other) {
    return switch (update.kind()) {
      case REPLACE, QUERY, DELETE -> false;
      case ADD -> other.kind() != LoadKind.DELETE;
      case REMOVE ->
          other.kind() == LoadKind.REMOVE
              || (other.kind() == LoadKind.ADD && Collections.disjoint(update.ids(), other.ids()));
      case ROLLBACK -> other.kind() == LoadKind.ADD || other.kind() == LoadKind.REMOVE;
    };
  }
}
