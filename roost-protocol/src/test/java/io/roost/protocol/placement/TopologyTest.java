package io.roost.protocol.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TopologyTest {
  static final PartitionScheme SCHEME = PartitionScheme.create(3L << 30, 40_000);

  private static final PartitionScheme LOCAL_SCHEME =
      SCHEME.withLocalSpan(20_000).withRanges(40_000, 128);
  private static final KeyDistribution EVEN_LOAD =
      new KeyDistribution(new int[] {0, 40_000}, new float[] {1, 1e-9f});

  static List<Member> createMembers(int memberCount, int zoneCount) {
    return IntStream.range(0, memberCount)
        .mapToObj(i ->
            new Member("reader-" + i, new HostPort("localhost", i + 1), i + 1, "z" + i % zoneCount))
        .toList();
  }

  static Topology createTopology(int memberCount, int zoneCount) {
    return Topology.EMPTY.withMembers(createMembers(memberCount, zoneCount), SCHEME);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 24, 200, 1000})
  void rangeReplicasAreBalancedAndCoverEveryZone(int memberCount) {
    Topology topology = createTopology(memberCount, 3);
    var rule = new SegmentRule(true, topology.getRangeReplicaCount());
    int[] slotCounts = new int[memberCount];
    for (int range = 0; range < SCHEME.getSlotCount(); range++) {
      Set<Member> replicas = listReplicas(topology, rule, range);
      assertThat(replicas).hasSize(rule.replicaCount());
      assertThat(replicas).extracting(Member::zone).contains("z0", "z1", "z2");
      replicas.forEach(member -> slotCounts[topology.findMemberIndex(member)]++);
    }
    var statistics = Arrays.stream(slotCounts).summaryStatistics();
    assertThat(statistics.getMax() / statistics.getAverage()).isLessThan(1.2);
  }

  @ParameterizedTest
  @CsvSource({"1,false,1", "1,true,1", "1,true,2", "3,false,3", "3,true,1", "3,true,3"})
  void oneMoreOrFewerMemberMovesAtMostTwiceItsShare(
      int zoneCount, boolean isByRange, int replicaCount) {
    var rule = new SegmentRule(isByRange, replicaCount);
    for (int count : new int[] {4, 5, 8, 9, 24, 32, 33, 64, 121, 200}) {
      Topology smaller = createTopology(count - 1, zoneCount);
      Topology larger = createTopology(count, zoneCount);
      assertThat(getMovedShare(smaller, smaller.withMembers(larger.getMembers(), SCHEME), rule))
          .as("growing to %d", count)
          .isLessThanOrEqualTo(2.0 / count);
      assertThat(getMovedShare(larger, larger.withMembers(smaller.getMembers(), SCHEME), rule))
          .as("shrinking from %d", count)
          .isLessThanOrEqualTo(2.0 / count);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 8})
  void singleJoinsLeaveEveryMemberSlotsAmongTheHighestIds(int memberCount) {
    Topology topology = Topology.EMPTY;
    for (int count = 1; count <= memberCount; count++) {
      topology = topology.withMembers(createMembers(count, 1), SCHEME);
    }
    assertThat(topology.computeImbalance(createRecentLoad(3000), 1)).isLessThan(1.5);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 9, 24})
  void singleJoinsGiveEveryZoneItsShareOfTheFirstReplicas(int memberCount) {
    Topology topology = Topology.EMPTY;
    for (int count = 1; count <= memberCount; count++) {
      topology = topology.withMembers(createMembers(count, 3), SCHEME);
    }
    var load = new KeyDistribution(new int[] {0, SCHEME.getKeyCount()}, new float[] {1, 1e-9f});
    assertThat(topology.computeImbalance(load, 1)).isLessThan(1.08);
  }

  @Test
  void splitsOnlyHotRangesAndOnlyWhileTheyAreHot() {
    Topology topology = createTopology(24, 3);
    RangeLoad load = RangeLoad.UNIFORM.withProbes(createRecentLoad(100));
    PartitionScheme split = SCHEME.withSplits(load, 0.01);
    var placement =
        new SegmentPlacement(topology.withLoad(split, load), SegmentRule.BY_RANGE, "a", 0);

    assertThat(placement.getLastKey(0)).isEqualTo(127);
    assertThat(placement.getLastKey(39_990)).isEqualTo(39_990);
    assertThat(split.withSplits(load, 0.015)).isEqualTo(split);
    assertThat(split.withSplits(RangeLoad.UNIFORM, 0.01)).isEqualTo(SCHEME);
  }

  @Test
  void localSegmentsShareTheFirstReplicaOfEverySegmentByRange() {
    Topology topology =
        Topology.EMPTY.withMembers(createMembers(24, 3), SCHEME.withLocalSpan(5000));
    var placement = new Placement(topology, Map.of("global", new SegmentRule(true, 3)));
    int globalLayout = PartitionScheme.chooseLayout(100_000_000, 0, 39_999);
    for (int key = 30_000; key < 34_000; key += 50) {
      int expected = placement.locateSegment("global", globalLayout).getChoice(key << 16, 0);
      for (int length : new int[] {200, 30_000_000}) {
        byte layout = (byte) PartitionScheme.chooseLayout(length, 30_000, 33_999);
        assertThat(placement.locateSegment("s" + key, layout).getChoice(key << 16, 0))
            .isEqualTo(expected);
      }
    }
    assertThat(
            placement.locateSegment("wide", PartitionScheme.chooseLayout(200, 0, 4096)).isLocal())
        .isFalse();
  }

  @Test
  void theSpanInALayoutChangesNoPartitionByName() {
    var placement = new Placement(createTopology(24, 3), Map.of());
    for (int keyCount : new int[] {1 << 13, 1 << 14, 1 << 15}) {
      byte layout = (byte) PartitionScheme.chooseLayout(8198L * keyCount, 0, keyCount - 1);
      assertThat(placement.locateSegment("a", layout).getLastKey(0)).isEqualTo(4095);
    }
  }

  @ParameterizedTest
  @CsvSource({"9,3,false", "9,3,true", "24,3,false", "24,3,true", "5,1,false", "5,1,true"})
  void aRollingRestartMovesSlotsOnlyToTheirStandbysAndBack(
      int memberCount, int zoneCount, boolean isLocal) {
    PartitionScheme scheme = isLocal ? LOCAL_SCHEME : SCHEME;
    Topology initial = Topology.EMPTY.withMembers(createMembers(memberCount, zoneCount), scheme);
    Topology topology = initial;
    for (Member member : initial.getMembers()) {
      List<Member> others = new ArrayList<>(initial.getMembers());
      others.remove(member);
      topology = topology.withMembers(others, scheme);
      assertThatStandbysServe(initial, topology);
      topology = topology.withMembers(initial.getMembers(), scheme);
      assertThat(topology.getId()).isEqualTo(initial.getId());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneThatReturnsOneByOneMovesOnlyItsOwnSlots(boolean isLocal) {
    PartitionScheme scheme = isLocal ? LOCAL_SCHEME : SCHEME;
    Topology initial = Topology.EMPTY.withMembers(createMembers(9, 3), scheme);
    List<Member> members = new ArrayList<>(initial.getMembers());
    members.removeIf(member -> member.zone().equals("z0"));
    Topology topology = initial.withMembers(members, scheme);
    assertThat(topology.computeImbalance(EVEN_LOAD, 1)).isLessThan(1.2);
    for (int index = 0; index < 9; index += 3) {
      assertThatStandbysServe(initial, topology);
      members.add(initial.getMember(index));
      topology = topology.withMembers(members, scheme);
    }
    assertThat(topology.getId()).isEqualTo(initial.getId());
  }

  @Test
  void slotsThatWereBalancedAfterADepartureSurviveTheNextRestart() {
    List<Member> members = createMembers(9, 3);
    Topology balanced =
        Topology.EMPTY
            .withMembers(createMembers(10, 3), SCHEME)
            .withMembers(members, SCHEME)
            .withLoad(SCHEME, RangeLoad.UNIFORM.withProbes(createRecentLoad(1200)));

    assertThat(
            balanced
                .withMembers(members.subList(1, 9), SCHEME)
                .withMembers(members, SCHEME)
                .getId())
        .isEqualTo(balanced.getId());
  }

  @ParameterizedTest
  @CsvSource({"9,false", "9,true", "48,false", "48,true"})
  void localSlotsFormFewRunsWithEvenBytesAndLoad(int memberCount, boolean joinsSingly) {
    // One tenant has 15% of the ids and 60% of the bytes.
    var bytes =
        new KeyDistribution(
            new int[] {0, 10_000, 16_000, 40_000}, new float[] {0.12f, 0.6f, 0.28f, 1e-9f});
    var load = new RangeLoad(EVEN_LOAD, bytes);
    PartitionScheme scheme = LOCAL_SCHEME.withSplits(load, 0.25 / memberCount);
    Topology topology = Topology.EMPTY;
    for (int count = joinsSingly ? 1 : memberCount; count <= memberCount; count++) {
      topology = topology.withMembers(createMembers(count, 3), scheme, load);
    }

    assertThat(topology.computeImbalance(bytes, 1)).isLessThan(1.3);
    assertThat(topology.computeImbalance(EVEN_LOAD, 1)).isLessThan(1.35);
    assertThat(scheme.getKeyCount() / topology.getMeanRunWidth()).isLessThan(3.5 * memberCount);
  }

  private static void assertThatStandbysServe(Topology initial, Topology remainder) {
    for (int slot = 0; slot < initial.getScheme().getSlotCount(); slot++) {
      Member first = initial.getMember(initial.getRangeRow(slot)[0]);
      assertThat(remainder.getMember(remainder.getRangeRow(slot)[0]))
          .isEqualTo(
              remainder.getMembers().contains(first)
                  ? first
                  : initial.getMember(initial.getRangeRow(slot)[1]));
    }
  }

  @Test
  void theMembersOfANewTableTakeTurns() {
    Topology topology = createTopology(2, 1);
    for (int row = 0; row + 1 < SCHEME.getSlotCount(); row += 2) {
      assertThat(topology.getRangeRow(row)[0]).isNotEqualTo(topology.getRangeRow(row + 1)[0]);
    }
  }

  @Test
  void balancesATableOfContiguousBlocksInEveryTierOfLoad() {
    // Release 0cd6bf2 left such a table after a join.
    char[][] table = new char[SCHEME.getSlotCount()][];
    Arrays.setAll(table, row -> row < table.length / 2 ? new char[] {1, 0} : new char[] {0, 1});
    var saved = new Topology(createMembers(2, 1), SCHEME, table);
    KeyDistribution load = createRecentLoad(1200);
    assertThat(saved.computeImbalance(load, 1)).isGreaterThan(1.9);

    Topology balanced = saved.withLoad(SCHEME, RangeLoad.UNIFORM.withProbes(load));
    assertThat(balanced.computeImbalance(load, 1)).isLessThan(1.15);
    for (int hotRowCount : new int[] {10, 20, 40}) {
      long ownedCount =
          IntStream.range(table.length - hotRowCount, table.length)
              .filter(row -> balanced.getRangeRow(row)[0] == 0)
              .count();
      assertThat(ownedCount).isBetween(hotRowCount / 2L - 3, hotRowCount / 2L + 3);
    }
  }

  @Test
  void aSampleStandsForAllProbes() {
    var sampler = new KeySample.Sampler();
    for (int i = 0; i < 1000; i++) {
      sampler.addProbes(i % 4, 300);
      sampler.addProbes(100, 100);
    }
    KeySample sample = sampler.drainSample();
    assertThat(sample.keys()).hasSizeBetween(128, 256).containsOnly(0, 1, 2, 3, 100);
    assertThat(sample.keys().size() * sample.probesPerKey()).isBetween(390_000, 400_000);
    assertThat(Collections.frequency(sample.keys(), 100) * sample.probesPerKey())
        .isBetween(60_000, 140_000);
  }

  static KeyDistribution createRecentLoad(int meanDistance) {
    float[] shares = new float[40_001];
    for (int key = 0; key < shares.length; key++) {
      double share = key < 40_000 ? Math.exp((key - 39_999.5) / meanDistance) / meanDistance : 0;
      shares[key] = (float) Math.max(1e-12, share);
    }
    return new KeyDistribution(IntStream.range(0, shares.length).toArray(), shares);
  }

  @Test
  void aZoneWithFewReadersGetsNoReplicaOfEverything() {
    List<Member> members =
        createMembers(12, 12).stream()
            .map(member ->
                new Member(
                    member.id(), member.address(), 1, member.zone().equals("z0") ? "b" : "a"))
            .toList();

    assertThat(Topology.EMPTY.withMembers(members, SCHEME).getZoneCount()).isEqualTo(1);
  }

  @Test
  void partitionWidthsFollowTheDataAndNotTheFleet() {
    int layout = PartitionScheme.chooseLayout(328_000_000, 0, 39_999);
    for (int memberCount : new int[] {1, 32, 33}) {
      Topology topology = createTopology(memberCount, 1);
      assertThat(new SegmentPlacement(topology, SegmentRule.DEFAULT, "a", layout).getLastKey(0))
          .isEqualTo(4095);
    }
    assertThat(PartitionScheme.create(256 << 20, 250)).isEqualTo(new PartitionScheme(3, 16, 250));
  }

  private static double getMovedShare(Topology before, Topology after, SegmentRule rule) {
    int sampleCount = rule.isByRange() ? SCHEME.getSlotCount() : 10_000;
    int movedCount = 0;
    for (int i = 0; i < sampleCount; i++) {
      Set<Member> added = listReplicas(after, rule, i);
      added.removeAll(listReplicas(before, rule, i));
      movedCount += added.size();
    }
    return (double) movedCount / sampleCount / rule.replicaCount();
  }

  private static Set<Member> listReplicas(Topology topology, SegmentRule rule, int sampleIndex) {
    var placement = new SegmentPlacement(topology, rule, "segment-" + sampleIndex, 0);
    Set<Member> replicas = new HashSet<>();
    for (int rank = 0; rank < placement.getReplicaCount(); rank++) {
      replicas.add(topology.getMember(placement.getChoice(sampleIndex << SCHEME.rangeShift, rank)));
    }
    return replicas;
  }
}
