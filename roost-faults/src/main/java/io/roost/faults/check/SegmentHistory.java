package io.roost.faults.check;

import io.roost.faults.model.Content;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One segment's versions, with bounds on when each was committed: not before the first attempt of
 * its load began, and not after it or a later version was acknowledged.
 */
final class SegmentHistory {
  /** The time of something that did not happen. Small enough to add to. */
  static final long NEVER = Long.MAX_VALUE / 2;

  /** A version whose {@code content} is null is a tombstone. */
  private record Version(@Nullable Content content, long startMicros) {}

  /** Indexed by version number. Version 0 is the segment before its first publish. */
  private final List<Version> versions = new ArrayList<>(List.of(new Version(null, 0)));

  private final List<Long> acknowledgementMicros = new ArrayList<>(List.of(0L));

  private final Set<Long> skippedVersions = new HashSet<>();

  /** It has the ids of {@code targetVersion}, and the updates after {@code startVersion}. */
  private record Rollback(long targetVersion, long startVersion) {}

  private final NavigableMap<Long, Rollback> rollbackByVersion = new TreeMap<>();

  /** Returns the caller's load id. The history shows an addition that was applied again as ID~V. */
  static String parseLoadId(String storedLoadId) {
    return storedLoadId.replaceFirst("~.*", "");
  }

  void appendVersion(@Nullable Content content, long startMicros) {
    versions.add(new Version(content, startMicros));
    acknowledgementMicros.add(NEVER);
  }

  /** Appends a number that a repair left unused. */
  void skipVersion(long startMicros) {
    appendVersion(null, startMicros);
    skippedVersions.add((long) getLatestVersion());
  }

  /** Records that the latest version is a rollback to the earlier {@code targetVersion}. */
  void markRollback(long targetVersion, long startVersion) {
    rollbackByVersion.put((long) getLatestVersion(), new Rollback(targetVersion, startVersion));
  }

  /**
   * Returns whether the equal or later {@code currentVersion} lacks the loads of {@code version}.
   */
  boolean isUndone(long version, long currentVersion) {
    long ancestor = currentVersion;
    for (var rollback = rollbackByVersion.floorEntry(ancestor);
        rollback != null && version <= rollback.getValue().startVersion();
        rollback = rollbackByVersion.floorEntry(ancestor)) {
      ancestor = rollback.getValue().targetVersion();
    }
    return ancestor < version;
  }

  /** Returns whether a rollback up to {@code currentVersion} applied {@code version} again. */
  boolean isReapplied(long version, long currentVersion) {
    var next = rollbackByVersion.higherEntry(version);
    return next != null
        && next.getKey() <= currentVersion
        && next.getValue().startVersion() < version;
  }

  boolean isSkipped(long version) {
    return skippedVersions.contains(version);
  }

  void addAcknowledgement(long version, long timeMicros) {
    for (int index = (int) Math.min(version, getLatestVersion());
        index > 0 && acknowledgementMicros.get(index) > timeMicros;
        index--) {
      acknowledgementMicros.set(index, timeMicros);
    }
  }

  int getLatestVersion() {
    return versions.size() - 1;
  }

  /** Returns null for a tombstone or a version that does not exist. */
  @Nullable Content getContent(long version) {
    return version > getLatestVersion() ? null : versions.get((int) version).content();
  }

  /** Returns the earliest time at which {@code version} can have existed. */
  long getStartMicros(long version) {
    return version > getLatestVersion() ? NEVER : versions.get((int) version).startMicros();
  }

  /** Returns when {@code version} or a later one was first acknowledged. */
  long getAcknowledgementMicros(long version) {
    return version > getLatestVersion() ? NEVER : acknowledgementMicros.get((int) version);
  }

  /** Returns the versions that can have been current within an interval. */
  LongStream findCurrentVersions(long startMicros, long endMicros) {
    return LongStream.rangeClosed(
        findAcknowledgedVersion(startMicros), findStartedVersion(endMicros));
  }

  /** Returns the highest version that can have existed at {@code timeMicros}. */
  long findStartedVersion(long timeMicros) {
    int version = 0;
    while (version < getLatestVersion() && getStartMicros(version + 1L) <= timeMicros) {
      version++;
    }
    return version;
  }

  /** Returns the highest version that was acknowledged before {@code timeMicros}, or 0. */
  long findAcknowledgedVersion(long timeMicros) {
    int version = getLatestVersion();
    while (version > 0 && acknowledgementMicros.get(version) >= timeMicros) {
      version--;
    }
    return version;
  }
}
