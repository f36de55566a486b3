package io.roost.reader.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentRule;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class MovedSegmentsTest {
  private static final SegmentRule BY_RANGE = new SegmentRule(true, 1);

  private long nowNanos;
  private final MovedSegments movedSegments = new MovedSegments(() -> nowNanos);

  @Test
  void listsASegmentForALimitedTimeAfterEachMove() {
    assertThat(recordRules(Map.of("a", BY_RANGE))).isEmpty();
    Map<String, SegmentRule> rules = Map.of("b", BY_RANGE, "c", SegmentRule.ALL_READERS);
    assertThat(recordRules(rules)).containsExactlyInAnyOrder("a", "b");

    nowNanos += MovedSegments.FILL_DURATION.toNanos();
    assertThat(recordRules(rules)).containsExactlyInAnyOrder("a", "b");
    nowNanos++;
    assertThat(recordRules(rules)).isEmpty();
  }

  private Set<String> recordRules(Map<String, SegmentRule> rules) {
    var member = new Member("reader", new HostPort("127.0.0.1", 1));
    return movedSegments.recordPlacement(
        new Placement(
            Assignment.createDefault(List.of(member), 1 << 30).target().topology(), rules));
  }
}
