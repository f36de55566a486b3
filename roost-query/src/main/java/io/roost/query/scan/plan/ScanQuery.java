package io.roost.query.scan.plan;

import io.roost.protocol.Expression;
import io.roost.protocol.RequestContext;
import io.roost.protocol.TaggedVersion;
import io.roost.query.admission.Budget.Reservation;
import io.roost.storage.SegmentVersion;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * An expression with its segments resolved.
 *
 * @param versions one version for each segment index of {@code expression}
 * @param replyExecutor runs tasks in order with the one that writes the result to the client
 */
public record ScanQuery(
    Expression expression,
    List<SegmentVersion> versions,
    RequestContext context,
    Executor replyExecutor) {
  /** Creates a query whose result is consumed by the thread that completes it. */
  public ScanQuery(Expression expression, List<SegmentVersion> versions, RequestContext context) {
    this(expression, versions, context, Runnable::run);
  }

  public ScanQuery {
    versions = List.copyOf(versions);
    if (versions.size() != expression.getSegmentCount()) {
      throw new IllegalArgumentException(
          "versions has %d entries, but the expression has %d segments"
              .formatted(versions.size(), expression.getSegmentCount()));
    }
  }

  /**
   * Closes the reservation of a finished result once {@link #replyExecutor} has caught up with it.
   * Scans therefore produce results no faster than their event loop sends them.
   */
  public void releaseWithReply(Reservation heap) {
    heap.closeOn(replyExecutor);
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
