package io.roost.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.Expression;
import io.roost.protocol.HostPort;
import io.roost.protocol.IdRange;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.storage.SegmentVersion;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts of {@code a AND b} that member 0 spreads over 12 readers in 3 zones. */
class CountPartitionerTest {
  private static final int LARGE_BYTES = 328_000_000;
  private static final int SMALL_BYTES = 1_000_000;

  private final Topology topology =
      Assignment.createDefault(
              IntStream.range(10, 22)
                  .mapToObj(i -> new Member("r" + i, new HostPort("127.0.0.1", i), 1, "z" + i % 3))
                  .toList(),
              256 << 20)
          .serving()
          .topology();
  private final BitSet available = BitSet.valueOf(new long[] {0xFFF});

  @Test
  void usesTheReplicasOfAHotOperandInTheCoordinatorsZone() {
    var rule = new SegmentRule(true, 3);
    var parts = assignRanges(rule, LARGE_BYTES, LARGE_BYTES);

    assertThat(parts).containsOnlyKeys(0, 3, 6, 9);
    assertRanksBelow(3, rule, parts);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void replacesAnUnavailableReaderByTheOtherReplicaOrTheStandby(int replicaCount) {
    var rule = new SegmentRule(true, replicaCount);
    available.clear(3);
    var parts = assignRanges(rule, LARGE_BYTES, SMALL_BYTES);

    assertThat(parts).doesNotContainKey(3);
    assertRanksBelow(2, rule, parts);
  }

  @Test
  void sendsASmallCountToOneReplicaAndPrefersItself() {
    var rule = new SegmentRule(false, 2);
    var parts = assignRanges(rule, SMALL_BYTES, SMALL_BYTES);
    assertThat(parts).hasSize(1);
    assertRanksBelow(2, rule, parts);

    assertThat(assignRanges(SegmentRule.ALL_READERS, SMALL_BYTES, SMALL_BYTES)).containsOnlyKeys(0);
  }

  @Test
  void spreadsALargeColdOperandBeyondTheReplicasOfASmallHotOne() {
    assertThat(assignRanges(new SegmentRule(false, 3), SMALL_BYTES, LARGE_BYTES).values())
        .hasSize(12)
        .allMatch(ranges -> ranges.size() == 1);
  }

  private void assertRanksBelow(
      int rankCount, SegmentRule rule, Map<Integer, List<IdRange>> parts) {
    var segment = new SegmentPlacement(topology, rule, "a", 0);
    parts.forEach((member, ranges) ->
        assertThat(ranges)
            .allMatch(
                range -> segment.findRank((int) range.from(), member, rankCount) < rankCount));
  }

  /** Also asserts that the parts cover every id once. */
  private Map<Integer, List<IdRange>> assignRanges(
      SegmentRule hotRule, int hotBytes, int coldBytes) {
    var query =
        new ScanQuery(
            Expression.parse("a AND b"),
            List.of(createVersion("a", hotBytes), createVersion("b", coldBytes)),
            FakeStorage.createContext(1));
    var readers =
        new CountPartitioner.Readers(
            new Placement(topology, Map.of("a", hotRule)), 0, available, 0);
    var parts = CountPartitioner.assignRanges(query, List.of(IdRange.ALL), readers);
    long nextId = 0;
    for (IdRange range :
        parts.values().stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(IdRange::from))
            .toList()) {
      assertThat(range.from()).isEqualTo(nextId);
      nextId = range.to() + 1;
    }
    assertThat(nextId).isEqualTo(1L << 32);
    return parts;
  }

  private static SegmentVersion createVersion(String name, int length) {
    return new SegmentVersion(
        name, 1, 0, 0, new ObjectDescriptor(length, 0, 0, 0, length, 0, 39_999));
  }
}
