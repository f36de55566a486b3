package io.roost.client;

import io.roost.client.SegmentTracker.SegmentState;
import io.roost.protocol.Expression;
import io.roost.protocol.TaggedVersion;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.ReplyVersions;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An expression linked to its segments' states, so that a check needs one map look-up. */
final class TrackedExpression {
  final SegmentTracker tracker;
  final Expression expression;
  final int serialNumber;

  // Copies from the expression. With many expressions, each further object is a cache miss.
  final int segmentCount;
  private final String text;
  private final boolean hasPins;

  private final AtomicReferenceArray<@Nullable SegmentState> states;

  /** Threads may race to create it, which only keeps their first checks from merging. */
  private @Nullable ExpressionChecks checks;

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
    int count = tracker.sendsLastSeenVersions ? segmentCount : 0;
    long[] versionsAndTags = new long[2 * count];
    for (int i = 0; i < count; i++) {
      SegmentState state = findState(i);
      TaggedVersion seen = state == null ? SegmentTracker.NO_VERSION : state.version;
      long pinned = hasPins ? expression.getPinnedVersion(i) : 0;
      // A pin that is not lower becomes the last-seen version, so it must descend from this one.
      if (pinned == 0 || seen.number() <= pinned) {
        versionsAndTags[i] = seen.number();
        versionsAndTags[count + i] = seen.tag();
      }
    }
    return Query.withTaggedMinimumVersions(text, versionsAndTags);
  }

  void recordVersions(ReplyVersions versions) {
    for (int i = 0; i < segmentCount; i++) {
      SegmentState state = findState(i);
      if (state == null) {
        state = tracker.getOrCreateState(expression.getSegment(i));
      }
      state.recordVersion(versions.getVersionNumber(i), versions.getTag(i), versions.getLayout(i));
    }
  }

  SegmentPlacement[] locateOperands(Placement placement) {
    return tracker.getOperandCache(placement).locateOperands(this);
  }

  int[] getLayouts() {
    int[] layouts = new int[segmentCount];
    Arrays.setAll(layouts, this::getLayout);
    return layouts;
  }

  boolean hasLayouts(int[] layouts) {
    for (int i = 0; i < layouts.length; i++) {
      if (getLayout(i) != layouts[i]) {
        return false;
      }
    }
    return true;
  }

  private int getLayout(int segmentIndex) {
    SegmentState state = findState(segmentIndex);
    return state == null ? PartitionScheme.SINGLE_PARTITION : state.layout;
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
