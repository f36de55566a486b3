package io.roost.client;

import io.roost.client.SegmentTracker.SegmentState;
import io.roost.protocol.Expression;
import io.roost.protocol.TaggedVersion;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.ReplyVersions;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An expression linked to its segments' states, so that a check needs one map look-up. */
final class TrackedExpression {
  final SegmentTracker tracker;
  final Expression expression;
  final int serialNumber;

  /** A hint for the eviction of expressions, so threads may race. */
  boolean isReused;

  // Copies from the expression. With many expressions, each further object is a cache miss.
  final int segmentCount;
  private final String text;
  private final boolean hasPins;

  private final AtomicReferenceArray<@Nullable SegmentState> states;

  /** Threads may race to create it, which only keeps their first checks from merging. */
  private @Nullable ExpressionChecks checks;

  private volatile @Nullable Snapshot snapshot;

  /** A copy of the segments' states, which spares a check two cache misses for each of them. */
  private static final class Snapshot {
    final long[] versionsAndTags;
    final int[] layouts;
    final Query query;
    final Query checkQuery;

    /** A {@link SegmentTracker#getChangeCount} at which this copy was exact, or -1. */
    volatile long changeCount = -1;

    Snapshot(long[] versionsAndTags, int[] layouts, Query query) {
      this.versionsAndTags = versionsAndTags;
      this.layouts = layouts;
      this.query = query;
      this.checkQuery = query.withAcknowledgement();
    }
  }

  TrackedExpression(SegmentTracker tracker, Expression expression, int serialNumber) {
    this.tracker = tracker;
    this.expression = expression;
    this.serialNumber = serialNumber;
    this.segmentCount = expression.getSegmentCount();
    this.text = expression.getText();
    this.hasPins =
        IntStream.range(0, segmentCount).anyMatch(i -> expression.getPinnedVersion(i) != 0);
    this.states = new AtomicReferenceArray<>(segmentCount);
  }

  ExpressionChecks getChecks(QueryDispatcher dispatcher) {
    ExpressionChecks known = checks;
    if (known == null) {
      known = new ExpressionChecks(dispatcher, this);
      checks = known;
    }
    return known;
  }

  /** Returns a query with the versions that the client has seen so far. */
  Query createQuery() {
    return getSnapshot().query;
  }

  /** As {@link #createQuery}, and asks for an acknowledgement. */
  Query createCheckQuery() {
    return getSnapshot().checkQuery;
  }

  /** Returns each segment's layout. The caller must not change the array. */
  int[] getLayouts() {
    return getSnapshot().layouts;
  }

  private Snapshot getSnapshot() {
    long changeCount = tracker.getChangeCount();
    Snapshot known = snapshot;
    if (known != null && known.changeCount == changeCount) {
      return known;
    }
    if (known == null || !isCurrent(known)) {
      known = createSnapshot();
      snapshot = known;
    }
    if (changeCount % 2 == 0) {
      known.changeCount = changeCount;
    }
    return known;
  }

  private boolean isCurrent(Snapshot known) {
    for (int i = 0; i < segmentCount; i++) {
      SegmentState state = findState(i);
      if (state != null
          && (state.version.number() != known.versionsAndTags[i]
              || state.layout != known.layouts[i])) {
        return false;
      }
    }
    return true;
  }

  private Snapshot createSnapshot() {
    long[] seen = new long[2 * segmentCount];
    int[] layouts = new int[segmentCount];
    for (int i = 0; i < segmentCount; i++) {
      SegmentState state = findState(i);
      TaggedVersion version = state == null ? SegmentTracker.NO_VERSION : state.version;
      seen[i] = version.number();
      seen[segmentCount + i] = version.tag();
      layouts[i] = state == null ? PartitionScheme.ASSUMED_LAYOUT : state.layout;
    }
    long[] sent = tracker.sendsLastSeenVersions ? omitVersionsAbovePins(seen) : new long[0];
    return new Snapshot(seen, layouts, Query.withTaggedMinimumVersions(text, sent).withEncoding());
  }

  /** A pin that is not lower becomes the last-seen version, so it must descend from that. */
  private long[] omitVersionsAbovePins(long[] versionsAndTags) {
    long[] result = hasPins ? versionsAndTags.clone() : versionsAndTags;
    for (int i = 0; hasPins && i < segmentCount; i++) {
      long pinned = expression.getPinnedVersion(i);
      if (pinned != 0 && result[i] > pinned) {
        result[i] = 0;
        result[segmentCount + i] = 0;
      }
    }
    return result;
  }

  void recordVersions(ReplyVersions versions) {
    // No state is older than a snapshot of it.
    Snapshot known = snapshot;
    for (int i = 0; i < segmentCount; i++) {
      long number = versions.getVersionNumber(i);
      int layout = versions.getLayout(i);
      if (known == null || number != known.versionsAndTags[i] || layout != known.layouts[i]) {
        SegmentState state = findState(i);
        if (state == null) {
          state = tracker.getOrCreateState(expression.getSegment(i));
        }
        tracker.recordVersion(state, number, versions.getTag(i), layout);
      }
    }
  }

  SegmentPlacement[] locateOperands(Placement placement) {
    return tracker.getOperandCache(placement).locateOperands(this);
  }

  private @Nullable SegmentState findState(int segmentIndex) {
    SegmentState state = states.get(segmentIndex);
    if (state == null) {
      state = tracker.findState(expression.getSegment(segmentIndex));
      states.set(segmentIndex, state);
    }
    return state;
  }
}
