package io.roost.query.version;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.VersionGaps;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The versions that a request carries beside its expression, by segment index; 0 is no constraint.
 *
 * <p>An instance is a view of the caller's array, which may be longer than needed. No asynchronous
 * call retains it, so an event loop can reuse one array and its views for every request.
 */
public final class RequestedVersions {
  /** No constraints other than the expression's own. */
  public static final RequestedVersions NONE = atLeast();

  private final long[] versions;
  private final boolean isExact;

  private RequestedVersions(long[] versions, boolean isExact) {
    this.versions = versions;
    this.isExact = isExact;
  }

  /** Returns last-seen versions. They do not apply to segments that the expression pins. */
  public static RequestedVersions atLeast(long... versions) {
    return new RequestedVersions(versions, false);
  }

  /** Returns the exact versions of a peer request, a retry or a cursor. */
  public static RequestedVersions exactly(long... versions) {
    return new RequestedVersions(versions, true);
  }

  /** Returns whether this or {@code expression} names an exact version of one segment. */
  public boolean isPinned(Expression expression, int segmentIndex) {
    return expression.getPinnedVersion(segmentIndex) != 0
        || (isExact && getVersion(segmentIndex) != 0);
  }

  boolean isExact() {
    return isExact;
  }

  /** Returns whether {@code resolved} meets the minimum versions, or has all exact versions. */
  boolean isSatisfiedBy(ResolvedVersions resolved) {
    if (versions.length == 0) {
      return !isExact;
    }
    for (int i = 0; i < resolved.getSegmentCount(); i++) {
      long version = resolved.getVersion(i).version();
      if (isExact
          ? version != getVersion(i)
          : version < getVersion(i) || VersionGaps.mayBeSkipped(getVersion(i), version)) {
        return false;
      }
    }
    return true;
  }

  /** Merges the constraints on one segment, or throws {@code invalid_argument} if they conflict. */
  VersionConstraint getConstraint(Expression expression, int segmentIndex) {
    String segment = expression.getSegment(segmentIndex);
    long pinned = expression.getPinnedVersion(segmentIndex);
    long minimum = expression.getMinimumVersion(segmentIndex);
    long requested = getVersion(segmentIndex);
    if (!isExact || requested == 0) {
      return pinned != 0
          ? new VersionConstraint(segment, pinned, true)
          : new VersionConstraint(segment, Math.max(minimum, requested), false);
    }
    if (requested < minimum || (pinned != 0 && pinned != requested)) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "exact version %d of segment %s contradicts the expression"
              .formatted(requested, segment));
    }
    return new VersionConstraint(segment, requested, true);
  }

  /** Returns the minimums of a segment that {@link #getConstraint} does not imply. */
  List<VersionConstraint> listLowerMinimums(Expression expression, int segmentIndex) {
    long requested = getVersion(segmentIndex);
    long highest = Math.max(expression.getMinimumVersion(segmentIndex), requested);
    if (isPinned(expression, segmentIndex) || !VersionGaps.mayBeSkipped(2, highest)) {
      return List.of();
    }
    String segment = expression.getSegment(segmentIndex);
    return LongStream.concat(
            expression.streamMinimumVersions(segmentIndex), LongStream.of(requested))
        .filter(minimum -> VersionGaps.mayBeSkipped(minimum, highest))
        .mapToObj(minimum -> new VersionConstraint(segment, minimum, false))
        .toList();
  }

  private long getVersion(int segmentIndex) {
    return segmentIndex < versions.length ? versions[segmentIndex] : 0;
  }
}
