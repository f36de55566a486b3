package io.roost.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Reply;
import org.junit.jupiter.api.Test;

class SegmentTrackerTest {
  private final SegmentTracker tracker = new SegmentTracker(true, 10_000);

  @Test
  void evictsOnlyTheExpressionsThatAreNotReused() {
    TrackedExpression hot = tracker.prepareExpression("hot");
    TrackedExpression cold = tracker.prepareExpression("cold");
    for (int i = 0; i < 1000; i++) {
      tracker.prepareExpression("once-" + i);
      assertThat(tracker.prepareExpression("hot")).isSameAs(hot);
    }
    assertThat(tracker.prepareExpression("cold")).isNotSameAs(cold);
  }

  @Test
  void keepsAQueryUntilAnotherExpressionRevealsAVersionOfItsOwnSegments() {
    TrackedExpression tracked = tracker.prepareExpression("a OR b");
    Query first = tracked.createQuery();

    recordVersion("c", 2);
    assertThat(tracked.createQuery()).isSameAs(first);

    recordVersion("b", 2);
    Query second = tracked.createQuery();
    assertThat(second).isNotSameAs(first);

    recordVersion("b", 1);
    assertThat(tracked.createQuery()).isSameAs(second);

    tracker.recordDeletion("b", 3);
    assertThat(tracked.createQuery()).isNotSameAs(second);
  }

  private void recordVersion(String segment, long version) {
    tracker
        .prepareExpression(segment)
        .recordVersions(new Reply<>(new long[] {version}, new byte[1], true));
  }
}
