package io.roost.query.version;

import io.roost.protocol.TaggedVersion;
import java.util.List;

/**
 * Requires exactly {@code version}, or the current version provided that it is at least that.
 *
 * @param isLatest whether it also requires a pointer read that was sent after the request arrived
 * @param savedVersions the versions, none above {@code version}, that the history must contain
 */
record VersionConstraint(
    String segment,
    long version,
    boolean isExact,
    boolean isLatest,
    List<TaggedVersion> savedVersions) {
  VersionConstraint(String segment, long version, boolean isExact) {
    this(segment, version, isExact, false, List.of());
  }

  /** Returns what remains of {@link #isLatest} once such a read has found {@code latestVersion}. */
  VersionConstraint withLatestVersion(long latestVersion) {
    return new VersionConstraint(
        segment, Math.max(version, latestVersion), false, false, savedVersions);
  }

  VersionConstraint withoutSavedVersion(TaggedVersion proven) {
    List<TaggedVersion> remaining =
        savedVersions.stream().filter(saved -> !saved.equals(proven)).toList();
    return new VersionConstraint(segment, version, isExact, isLatest, remaining);
  }
}
