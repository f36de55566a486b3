package io.roost.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.Topology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TrackedExpressionTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFirstCheckIsRoutedByRangeIfTheFleetHasLocalSegments(boolean hasLocalSegments) {
    PartitionScheme scheme = PartitionScheme.create(1 << 30, 40_000);
    Topology topology =
        Topology.EMPTY.withMembers(
            List.of(
                new Member("a", new HostPort("localhost", 1)),
                new Member("b", new HostPort("localhost", 2))),
            hasLocalSegments ? scheme.withLocalSpan(20_000) : scheme);

    assertThat(
            new SegmentTracker(true)
                .prepareExpression("audience EXCLUDING suppressed")
                .locateOperands(new Placement(topology, Map.of())))
        .isNotEmpty()
        .allMatch(operand -> operand.getRule().isByRange() == hasLocalSegments);
  }
}
