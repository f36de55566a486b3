package io.roost.writer;

import io.roost.storage.metadata.VersionRecord;
import org.jspecify.annotations.Nullable;

/** How a new version is derived. */
public sealed interface SegmentChange {
  /** The new version has exactly the ids of {@code source}. */
  record Replace(IdSource source) implements SegmentChange {}

  /** The new version is the base version plus {@code added}, then minus {@code removed}. */
  record Update(@Nullable IdSource added, @Nullable IdSource removed) implements SegmentChange {}

  /**
   * The new version is the result of {@code expression}, which {@code source} reads.
   *
   * @param sourceVersions the operands' versions, for the history
   */
  record Query(String expression, String sourceVersions, IdSource source)
      implements SegmentChange {}

  /** The load id has already won {@code original} with this query. */
  record Repeat(VersionRecord original) implements SegmentChange {}
}
