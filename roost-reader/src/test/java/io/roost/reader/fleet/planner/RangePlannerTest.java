package io.roost.reader.fleet.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.Member;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.KeySample;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RangePlannerTest {
  private static final int KEY_COUNT = 40_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {24, 200, 1000})
  void spreadsANarrowHotRangeOverAllReadersAndThenMovesNothing(int memberCount) {
    PlannerFixture fleet = createFleet(memberCount, () -> 20_000 + random.nextInt(KEY_COUNT / 50));
    assertThat(measureImbalance(fleet)).isGreaterThan(3);

    fleet.runSeconds(60);
    assertThat(measureImbalance(fleet)).isLessThan(1.5);

    int epoch = fleet.getAssignment().epoch();
    fleet.runSeconds(120);
    assertThat(fleet.getAssignment().epoch()).isEqualTo(epoch);
  }

  @Test
  void movesNothingForACampaignInIdOrder() {
    var probeCount = new AtomicInteger();
    // It passes 333 keys a second, and all of them in two minutes.
    PlannerFixture fleet = createFleet(24, () -> probeCount.getAndIncrement() / 30);
    int epoch = fleet.getAssignment().epoch();
    fleet.runSeconds(114);
    assertThat(fleet.getAssignment().epoch()).isEqualTo(epoch);
  }

  @Test
  void movesNothingWhileAReaderOfAnEarlierReleaseSendsNoSample() {
    PlannerFixture fleet = createFleet(24, () -> random.nextInt(KEY_COUNT / 50));
    int epoch = fleet.getAssignment().epoch();
    var status =
        new MemberStatus(
            fleet.reportingMembers.getFirst(), false, false, 3000L << 20, 1, List.of());
    for (int second = 0; second < 60; second++) {
      fleet.planner.recordReport(status, new LoadReport(List.of(), Map.of(), null));
      fleet.runSeconds(1);
    }
    assertThat(fleet.getAssignment().epoch()).isEqualTo(epoch);
  }

  @Test
  void placesTenantsByRangeOnceTheirChecksAreForwarded() {
    var fleet = new PlannerFixture(9, 200 << 20);
    fleet.addSegment("opted-out", 12 << 20, 10_000);
    fleet.addSegment("audience", 1000, 100, 20_000, 25_000);
    fleet.addSegment("suppressed", 1000, 100, 20_100, 24_000);
    fleet.forwardedRates.put(List.of("audience", "opted-out"), 100);
    fleet.runSeconds(10);
    assertThat(fleet.getAssignment().target().topology().getScheme().isRefined()).isFalse();

    fleet.forwardedRates.put(List.of("audience", "suppressed", "opted-out"), 100);
    fleet.runSeconds(5);
    fleet.forwardedRates.clear();
    fleet.runSeconds(30);
    Placement serving = fleet.getAssignment().serving();
    assertThat(
            serving
                .locateSegment("unprobed", PartitionScheme.chooseLayout(1000, 0, 5000))
                .getRule())
        .isEqualTo(SegmentRule.BY_RANGE);
    assertThat(serving.getRule("opted-out").isByRange()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void placesTenantsByRangeBeforeAnyCheckIfTheirIdsAreApart(boolean areApart) {
    var fleet = new PlannerFixture(9, 200 << 20);
    fleet.addSegment("opted-out", 12 << 20, 0);
    for (int index = 0; index < 2000; index++) {
      int firstKey = areApart ? index % 100 * 400 : 0;
      int length = index % 100 < 5 ? 1 << 20 : 1 << 15;
      fleet.addSegment("segment-" + index, length, 0, firstKey, firstKey + (areApart ? 399 : 99));
    }
    fleet.runSeconds(3);

    Topology topology = fleet.getAssignment().serving().topology();
    assertThat(topology.getScheme().hasLocalSegments()).isEqualTo(areApart);
    if (areApart) {
      var bytes =
          new KeyDistribution(new int[] {0, 2000, KEY_COUNT}, new float[] {0.63f, 0.37f, 1e-9f});
      assertThat(topology.computeImbalance(bytes, 1)).isLessThan(1.3);
    }
  }

  @Test
  void aRestartMovesLocalSlotsInStepsAndReturnsAllOfThem() {
    PlannerFixture fleet = createTenantFleet();
    Member reader = fleet.reportingMembers.getFirst();
    long initialId = fleet.getAssignment().serving().topology().getId();
    long keyCount = countServedKeys(fleet, reader);

    fleet.drainingMembers.add(reader);
    List<Long> drainCounts = recordServedKeys(fleet, reader);
    assertThat(fleet.getServingMembers()).doesNotContain(reader);
    fleet.drainingMembers.clear();
    fleet.reportingMembers.remove(reader);
    fleet.runSeconds(5);
    fleet.reportingMembers.add(reader);
    List<Long> returnCounts = recordServedKeys(fleet, reader);

    assertThat(drainCounts.reversed()).isSorted().startsWith(0L);
    assertThat(drainCounts.getFirst()).isBetween(1L, keyCount - 1);
    assertThat(returnCounts).isSorted().endsWith(keyCount);
    assertThat(returnCounts.getFirst()).isBetween(1L, keyCount / 5);
    assertThat(fleet.getAssignment().serving().topology().getId()).isEqualTo(initialId);
  }

  @Test
  void theLocalSlotsOfADeadReaderMoveAtOnce() {
    PlannerFixture fleet = createTenantFleet();
    Member reader = fleet.reportingMembers.removeFirst();
    fleet.runSeconds(3);
    assertThat(fleet.getServingMembers()).doesNotContain(reader);
  }

  @Test
  void aDrainDuringTheStepsOfAReturnLosesNoSlot() {
    PlannerFixture fleet = createTenantFleet();
    long initialId = fleet.getAssignment().serving().topology().getId();
    Member first = fleet.reportingMembers.removeFirst();
    fleet.runSeconds(5);
    fleet.reportingMembers.add(first);
    fleet.runSeconds(2);
    Member second = fleet.reportingMembers.getFirst();
    fleet.drainingMembers.add(second);
    fleet.runSeconds(7);
    fleet.drainingMembers.clear();
    fleet.reportingMembers.remove(second);
    fleet.runSeconds(5);
    fleet.reportingMembers.add(second);
    fleet.runSeconds(7);
    assertThat(fleet.getAssignment().serving().topology().getId()).isEqualTo(initialId);
  }

  @ParameterizedTest
  @CsvSource({"4,60,false", "20,4,false", "20,30,true"})
  void movesLocalSlotsOnlyForALargeAndLastingImbalance(
      int hotPercent, int seconds, boolean expectsMove) {
    PlannerFixture fleet = createTenantFleet();
    fleet.runSeconds(20);
    int epoch = fleet.getAssignment().epoch();
    IntSupplier keys = () -> random.nextInt(random.nextInt(100) < hotPercent ? 4000 : KEY_COUNT);
    fleet.rangeKeys =
        () -> new KeySample(IntStream.generate(keys).limit(10_000).boxed().toList(), 10);
    fleet.runSeconds(seconds);
    fleet.rangeKeys = () -> KeySample.EMPTY;
    fleet.runSeconds(10);
    assertThat(fleet.getAssignment().epoch() != epoch).isEqualTo(expectsMove);
  }

  private static PlannerFixture createTenantFleet() {
    var fleet = new PlannerFixture(9, 200 << 20);
    for (int index = 0; index < 2000; index++) {
      fleet.addSegment("segment-" + index, 1000, 0, index % 100 * 400, index % 100 * 400 + 399);
    }
    fleet.runSeconds(3);
    fleet.probeRates.put("segment-0", 1);
    fleet.runSeconds(3);
    return fleet;
  }

  private static List<Long> recordServedKeys(PlannerFixture fleet, Member reader) {
    List<Long> counts = new ArrayList<>();
    for (int second = 0; second < 7; second++) {
      fleet.runSeconds(1);
      counts.add(countServedKeys(fleet, reader));
    }
    return counts;
  }

  private static long countServedKeys(PlannerFixture fleet, Member reader) {
    Placement serving = fleet.getAssignment().serving();
    SegmentPlacement local = serving.locateSegment("any", PartitionScheme.ASSUMED_LAYOUT);
    int index = serving.topology().findMemberIndex(reader);
    return IntStream.range(0, KEY_COUNT).filter(key -> local.isReplica(key << 16, index)).count();
  }

  @Test
  void widensRangesThatTheIdsHaveOutgrown() {
    var fleet = new PlannerFixture(9, 200 << 20);
    fleet.addSegment("early", 20 << 20, 10_000, 0, 2999);
    fleet.runSeconds(5);
    assertThat(fleet.getAssignment().serving().topology().getScheme().getKeyCount())
        .isEqualTo(3000);

    fleet.addSegment("late", 300 << 20, 10_000);
    fleet.runSeconds(5);
    assertThat(fleet.getAssignment().serving().topology().getScheme().getKeyCount())
        .isGreaterThan(39_999);
  }

  private static PlannerFixture createFleet(int memberCount, IntSupplier keys) {
    var fleet = new PlannerFixture(memberCount, 3000L << 20);
    fleet.addSegment("global", 300 << 20, 100_000);
    fleet.rangeKeys =
        () -> new KeySample(IntStream.generate(keys).limit(10_000).boxed().toList(), 10);
    fleet.runSeconds(6);
    return fleet;
  }

  private static double measureImbalance(PlannerFixture fleet) {
    var load = new KeyHistogram();
    IntStream.range(0, 20).forEach(_ -> load.addSample(fleet.rangeKeys.get()));
    Placement serving = fleet.getAssignment().serving();
    return serving
        .topology()
        .computeImbalance(load.endPeriod(), serving.getRule("global").replicaCount());
  }
}
