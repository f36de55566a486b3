package io.roost.query.version;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.protocol.TaggedVersion;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.VersionGaps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The versions that a request carries beside its expression, by segment index; 0 is no constraint.
 *
 * <p>An instance is a view of the caller's arrays, which may be longer than needed. No asynchronous
 * call retains them, so an event loop can reuse its arrays and their views for every request.
 */
public final class RequestedVersions {
  /** No constraints other than the expression's own. */
  public static final RequestedVersions NONE = atLeast();

  private final long[] versions;
  private final long[] tags;
  private final boolean isExact;

  private RequestedVersions(long[] versions, long[] tags, boolean isExact) {
    this.versions = versions;
    this.tags = tags;
    this.isExact = isExact;
  }

  /** Returns last-seen versions. They do not apply to segments that the expression pins. */
  public static RequestedVersions atLeast(long... versions) {
    return new RequestedVersions(versions, new long[0], false);
  }

  /** Returns the exact versions of a peer request, a retry or a cursor. */
  public static RequestedVersions exactly(long... versions) {
    return new RequestedVersions(versions, new long[0], true);
  }

  /**
   * Returns these versions with their tags. A tagged one also applies to a pin that is not lower.
   */
  public RequestedVersions withTags(long... versionTags) {
    return new RequestedVersions(versions, versionTags, isExact);
  }

  /** Returns the constraints of the first {@code segmentCount} segments, in arrays of their own. */
  public RequestedVersions copy(int segmentCount) {
    return new RequestedVersions(
        Arrays.copyOf(versions, Math.min(versions.length, segmentCount)),
        Arrays.copyOf(tags, Math.min(tags.length, segmentCount)),
        isExact);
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
  boolean isSatisfiedBy(ResolvedVersions resolved, AncestorCache ancestors) {
    if (versions.length == 0) {
      return !isExact;
    }
    for (int i = 0; i < resolved.getSegmentCount(); i++) {
      if (!isSatisfiedBy(i, resolved.getVersion(i), ancestors)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code served} meets the constraint on one segment. */
  boolean isSatisfiedBy(int segmentIndex, SegmentVersion served, AncestorCache ancestors) {
    long number = getVersion(segmentIndex);
    long tag = getTag(segmentIndex);
    if (number == served.version()) {
      return tag == served.nonce() || tag == TaggedVersion.NO_TAG;
    }
    return !isExact
        && number < served.version()
        && (!needsEvidence(number, tag, served.version())
            || ancestors.containsConfirmed(served.segment(), number, tag, served.version()));
  }

  /**
   * Returns whether {@code currentVersion} alone does not show that it descends from a lower one.
   */
  static boolean needsEvidence(long number, long tag, long currentVersion) {
    return tag != TaggedVersion.NO_TAG || VersionGaps.mayBeSkipped(number, currentVersion);
  }

  /** Merges the constraints on one segment, or throws {@code invalid_argument} if they conflict. */
  VersionConstraint getConstraint(Expression expression, int segmentIndex) {
    String segment = expression.getSegment(segmentIndex);
    long pinned = expression.getPinnedVersion(segmentIndex);
    long minimum = expression.getMinimumVersion(segmentIndex);
    long requested = getVersion(segmentIndex);
    long tag = getTag(segmentIndex);
    List<TaggedVersion> saved = expression.getSavedVersions(segmentIndex);
    if (isExact && requested != 0) {
      if (requested < minimum || (pinned != 0 && pinned != requested)) {
        throw new RoostException(
            ErrorCode.INVALID_ARGUMENT,
            "exact version %d of segment %s contradicts the expression"
                .formatted(requested, segment));
      }
      // The request that chose this version has met the expression's constraints.
      saved = tag == TaggedVersion.NO_TAG ? List.of() : List.of(new TaggedVersion(requested, tag));
      return new VersionConstraint(segment, requested, true, false, saved);
    }
    if (requested != 0 && (pinned == 0 || (tag != TaggedVersion.NO_TAG && requested <= pinned))) {
      saved = new ArrayList<>(saved);
      saved.add(new TaggedVersion(requested, tag));
    }
    return new VersionConstraint(
        segment,
        pinned != 0 ? pinned : Math.max(minimum, requested),
        pinned != 0,
        expression.isLatest(segmentIndex),
        saved);
  }

  private long getVersion(int segmentIndex) {
    return segmentIndex < versions.length ? versions[segmentIndex] : 0;
  }

  private long getTag(int segmentIndex) {
    return segmentIndex < tags.length ? tags[segmentIndex] : TaggedVersion.NO_TAG;
  }
}
