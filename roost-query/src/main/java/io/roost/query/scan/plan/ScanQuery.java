package io.roost.query.scan.plan;

import io.roost.protocol.Expression;
import io.roost.storage.SegmentVersion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An expression with its segments resolved.
 *
 * @param versions one version for each segment index of {@code expression}
 */
public record ScanQuery(Expression expression, List<SegmentVersion> versions) {
  public ScanQuery {
    versions = List.copyOf(versions);
    if (versions.size() != expression.getSegmentCount()) {
      throw new IllegalArgumentException(
          "versions has %d entries, but the expression has %d segments"
              .formatted(versions.size(), expression.getSegmentCount()));
    }
  }

  /** Returns the version numbers by segment name, in order of first appearance. */
  public Map<String, Long> getVersionsBySegment() {
    var versionsBySegment = new LinkedHashMap<String, Long>();
    versions.forEach(version -> versionsBySegment.put(version.segment(), version.version()));
    return versionsBySegment;
  }

  public long sumDirectoryLengths() {
    return versions.stream().mapToLong(version -> version.object().directoryLength()).sum();
  }

  /** Returns the version numbers by segment index. */
  public long[] getVersionNumbers() {
    return versions.stream().mapToLong(SegmentVersion::version).toArray();
  }
}
