package io.roost.query.scan.plan;

import io.roost.protocol.Expression;
import io.roost.protocol.RequestContext;
import io.roost.protocol.TaggedVersion;
import io.roost.storage.SegmentVersion;
import java.util.List;
import java.util.Map;

/**
 * An expression with its segments resolved.
 *
 * @param versions one version for each segment index of {@code expression}
 */
public record ScanQuery(
    Expression expression, List<SegmentVersion> versions, RequestContext context) {
  public ScanQuery {
    versions = List.copyOf(versions);
    if (versions.size() != expression.getSegmentCount()) {
      throw new IllegalArgumentException(
          "versions has %d entries, but the expression has %d segments"
              .formatted(versions.size(), expression.getSegmentCount()));
    }
  }

  /** Estimates the stored bytes that a scan of {@code keyCount} chunk keys reads. */
  public long estimateReadBytes(long keyCount) {
    long byteCount = 0;
    for (SegmentVersion version : versions) {
      int objectKeyCount = version.object().lastKey() - version.object().firstKey() + 1;
      byteCount += version.object().length() * Math.min(keyCount, objectKeyCount) / objectKeyCount;
    }
    return byteCount;
  }

  /** Returns the versions by segment name, in order of first appearance. */
  public Map<String, TaggedVersion> getVersionsBySegment() {
    return SegmentVersion.mapBySegment(versions);
  }

  public long sumDirectoryLengths() {
    return versions.stream().mapToLong(version -> version.object().directoryLength()).sum();
  }

  /** Returns the version numbers by segment index. */
  public long[] getVersionNumbers() {
    return versions.stream().mapToLong(SegmentVersion::version).toArray();
  }
}
