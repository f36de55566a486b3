package io.roost.query.simulation;

import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies the rules of additions and removals to the commits that a checker observes. */
final class UpdateModel {
  /** An addition of {@code id} that started when its segment had {@code commitCount} commits. */
  private record AddedId(int id, int removedId, int commitCount) {}

  private final PromiseChecker checker;
  private final Map<String, AddedId> additionsByLoad = new HashMap<>();
  private final Map<SegmentVersion, int[]> idsAfterAdditions = new HashMap<>();

  UpdateModel(PromiseChecker checker) {
    this.checker = checker;
  }

  /** Returns the number of the segment's commits at the load id's first registration. */
  long registerAddition(String segment, String loadId, int id, int removedId) {
    return additionsByLoad
        .computeIfAbsent(
            loadId, _ -> new AddedId(id, removedId, checker.getCommits(segment).size()))
        .commitCount();
  }

  /**
   * Begins a load with a new load id that can drop added ids, and has no start version or base. The
   * result checks its first attempt, and takes whether that was refused for this lack.
   */
  Consumer<Boolean> expectStartRefusal(String segment, String loadId) {
    List<VersionRecord> commits = checker.getCommits(segment);
    // Damage can undo any other commit.
    List<VersionRecord> durable =
        commits.stream()
            .filter(commit -> !checker.wasDamaged(segment) || checker.isAcknowledged(commit))
            .toList();
    boolean hadAddition = durable.stream().anyMatch(commit -> !listUpdates(commit).isEmpty());
    long oldestVersion = durable.stream().mapToLong(VersionRecord::version).max().orElse(0);
    boolean wasDamaged = checker.wasDamaged(segment);
    return isRefused -> {
      if (isRefused) {
        // A record that was lost or cannot be read counts as an addition.
        checker.check(
            commits.stream().anyMatch(commit -> !listUpdates(commit).isEmpty())
                || checker.wasDamaged(segment)
                || checker.hadUnreadableKey(segment),
            "errors",
            loadId + " needed a start version, although " + segment + " has had no addition");
      } else {
        checker.check(
            !hadAddition
                || checker.wasDamaged(segment) != wasDamaged
                || commits.stream()
                    .anyMatch(commit -> commit.version() >= oldestVersion && commit.isDeleted()),
            "P11",
            loadId + " got a default start version, although " + segment + " has had an addition");
      }
    };
  }

  /** Returns whether a rollback has undone {@code version} at any time. */
  boolean wasUndone(String segment, long version) {
    return checker.getCommits(segment).stream()
        .filter(commit -> commit.version() > version && commit.notes().containsKey("rollback_of"))
        .anyMatch(rollback -> Long.parseLong(rollback.notes().get("rollback_of")) < version);
  }

  /** Returns the expected ids of {@code record} if additions made its data. */
  Optional<int[]> findDerivedIds(VersionRecord record) {
    return Optional.ofNullable(idsAfterAdditions.get(record.data()));
  }

  /** A {@code loadId} of the form {@code ID~V} may commit only after a rollback undid version V. */
  void checkReapplication(String segment, String loadId) {
    String[] parts = loadId.split("~", 2);
    checker.check(
        parts.length == 1 || wasUndone(segment, Long.parseLong(parts[1])),
        "P3",
        loadId + " was applied again without a rollback");
  }

  /** A simulated replacement drops all ids, so it needs a waiver after the latest addition. */
  void checkReplacement(VersionRecord record, List<VersionRecord> commits) {
    if (record.isDeleted()
        || commits.isEmpty()
        || commits.getLast().getCardinality() == 0
        || Stream.of("update", "rollback_of", "allow_removals")
            .anyMatch(record.notes()::containsKey)) {
      return;
    }
    checker.check(
        commits.reversed().stream()
            .takeWhile(commit -> !commit.notes().containsKey("allow_removals"))
            .noneMatch(
                commit -> listCallerIds(commit).stream().anyMatch(additionsByLoad::containsKey)),
        "updates",
        record + " replaced an addition without allow_removals");
  }

  /** If additions made {@code record}, expects their ids and those of the version before it. */
  void deriveAdditions(Pointer pointer, VersionRecord record) {
    List<AddedId> additions = listUpdates(record);
    if (additions.isEmpty()) {
      return;
    }
    List<VersionRecord> commits = checker.getCommits(record.segment());
    SegmentVersion baseData = pointer.findRecord(record.version() - 1).orElseThrow().data();
    int startCount = additions.stream().mapToInt(AddedId::commitCount).min().orElseThrow();
    checker.check(
        baseData != null
            && (checker.wasDamaged(record.segment())
                || commits.stream().skip(startCount).noneMatch(VersionRecord::isDeleted)),
        "P3",
        record + " moved an addition across a deletion");
    for (AddedId update : additions) {
      checker.check(
          checker.wasDamaged(record.segment())
              || commits.stream()
                  .skip(update.commitCount())
                  .noneMatch(commit -> listCallerIds(commit).contains("add-" + update.removedId())),
          "updates",
          record + " removed an id that was added after its start");
    }
    VersionRecord base =
        commits.stream()
            .filter(commit -> Objects.equals(commit.data(), baseData))
            .findAny()
            .orElseThrow();
    Set<Integer> ids = new HashSet<>(IntStream.of(checker.getIds(base)).boxed().toList());
    Set<Integer> addedIds = new HashSet<>();
    for (AddedId update : additions) {
      checker.check(
          !addedIds.contains(update.removedId()),
          "updates",
          record + " removed an id that one of its earlier loads added");
      addedIds.add(update.id());
      ids.add(update.id());
      ids.remove(update.removedId());
    }
    idsAfterAdditions.put(record.data(), ids.stream().mapToInt(id -> id).toArray());
  }

  /**
   * If {@code record} is a rollback that kept later updates, expects its target's ids with them.
   */
  void deriveRollback(VersionRecord record, LongFunction<VersionRecord> history) {
    String startVersion = record.notes().get("roost.reapplied_after");
    if (startVersion == null) {
      return;
    }
    Set<Integer> ids = new HashSet<>(IntStream.of(checker.getIds(record)).boxed().toList());
    for (long version = Long.parseLong(startVersion) + 1; version < record.version(); version++) {
      List<AddedId> updates = listUpdates(history.apply(version));
      checker.check(
          !updates.isEmpty(), "P3", record + " passed version " + version + ", which is no update");
      for (AddedId update : updates) {
        ids.add(update.id());
        ids.remove(update.removedId());
      }
    }
    idsAfterAdditions.put(record.data(), ids.stream().mapToInt(id -> id).toArray());
  }

  private List<AddedId> listUpdates(VersionRecord record) {
    return listCallerIds(record).stream()
        .map(additionsByLoad::get)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Omits the suffix of an addition that was applied again. */
  static List<String> listCallerIds(VersionRecord record) {
    return listLoadIds(record).stream().map(loadId -> loadId.split("~", 2)[0]).toList();
  }

  static List<String> listLoadIds(VersionRecord record) {
    return Stream.concat(Stream.of(record.loadId()), CombinedLoads.listLoadIds(record).stream())
        .toList();
  }
}
