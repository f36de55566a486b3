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
import org.jspecify.annotations.Nullable;

/** An expression linked to its segments' states, so that a check needs one map look-up. */
final class TrackedExpression {
  final SegmentTracker tracker;
  final Expression expression;
  final int textHash;

  private final AtomicReferenceArray<@Nullable SegmentState> states;

  /** Threads may race to create it, which only keeps their first checks from merging. */
  private @Nullable ExpressionChecks checks;

  TrackedExpression(SegmentTracker tracker, Expression expression) {
    this.tracker = tracker;
    this.expression = expression;
    this.textHash = expression.hashCode();
    this.states = new AtomicReferenceArray<>(expression.getSegmentCount());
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
    int count = tracker.sendsLastSeenVersions ? states.length() : 0;
    long[] versionsAndTags = new long[2 * count];
    for (int i = 0; i < count; i++) {
      SegmentState state = findState(i);
      TaggedVersion seen = state == null ? SegmentTracker.NO_VERSION : state.version;
      long pinned = expression.getPinnedVersion(i);
      // A pin that is not lower becomes the last-seen version, so it must descend from this one.
      if (pinned == 0 || seen.number() <= pinned) {
        versionsAndTags[i] = seen.number();
        versionsAndTags[count + i] = seen.tag();
      }
    }
    return Query.withTaggedMinimumVersions(expression.getText(), versionsAndTags);
  }

  void recordVersions(ReplyVersions versions) {
    for (int i = 0; i < states.length(); i++) {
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
    int[] layouts = new int[states.length()];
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
