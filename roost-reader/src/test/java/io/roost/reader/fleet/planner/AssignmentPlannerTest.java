package io.roost.reader.fleet.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentRule;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AssignmentPlannerTest {
  private static final int MIB = 1 << 20;
  private static final List<String> OPERANDS = List.of("audience", "residents", "opted-out");

  @Test
  void placesLargeOperandsByRangeInEveryZoneUntilTheCampaignEnds() {
    PlannerFixture fleet = runCampaign(60, 3000L * MIB, 1);

    Placement serving = fleet.getAssignment().serving();
    assertThat(OPERANDS).extracting(serving::getRule).containsOnly(new SegmentRule(true, 3));
    assertThat(serving.topology().getScheme().getKeyCount()).isEqualTo(313 * 128);
    assertThat(fleet.getAssignment().standbyShare()).isBetween(0.09f, 0.1f);

    int epoch = fleet.getAssignment().epoch();
    fleet.forwardedRates.clear();
    fleet.runSeconds(10);
    assertThat(fleet.getAssignment().epoch()).isEqualTo(epoch);

    fleet.probeRates.remove("audience");
    fleet.runSeconds(60);
    assertThat(fleet.getAssignment().serving().rules())
        .containsOnlyKeys("other-audience", "residents", "opted-out");
  }

  @Test
  void copiesSmallSharedOperandsToAllReaders() {
    Placement serving = runCampaign(24, 300 * MIB, 160).getAssignment().serving();

    assertThat(serving.getRule("residents")).isEqualTo(SegmentRule.ALL_READERS);
    assertThat(serving.getRule("opted-out")).isEqualTo(SegmentRule.ALL_READERS);
    assertThat(serving.getRule("audience").isByRange()).isFalse();
    assertThat(serving.getRule("audience").replicaCount()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void buysNoCopiesWhenTheHottestDataFillsTheCache() {
    PlannerFixture fleet = runCampaign(8, 300 * MIB, 1);
    assertThat(fleet.getAssignment().serving().getRule("opted-out").replicaCount())
        .isGreaterThan(1);

    fleet.marginalHitRate = 20_000f / (312 * MIB);
    fleet.runSeconds(20);

    assertThat(OPERANDS)
        .extracting(fleet.getAssignment().serving()::getRule)
        .as("the audience's wide pages would be on two readers each")
        .containsExactly(SegmentRule.DEFAULT, SegmentRule.BY_RANGE, SegmentRule.BY_RANGE);
    assertThat(fleet.getAssignment().standbyShare()).isLessThan(0.001f);
  }

  @Test
  void servesARuleOneSecondAfterReadersStartToLoadIt() {
    var fleet = new PlannerFixture(6, 300 * MIB);
    fleet.addSegment("vip", 1000, 500);
    while (fleet.getAssignment().target().rules().isEmpty()) {
      fleet.runSeconds(1);
    }
    assertThat(fleet.getAssignment().serving().rules()).isEmpty();

    fleet.runSeconds(1);
    assertThat(fleet.getAssignment().serving().rules()).containsOnlyKeys("vip");
  }

  @Test
  void aSurgeTakesTheReplicaOfAColderSegmentWithinASecond() {
    assertThat(listCopiedSegmentsAfter(1000, 400)).containsExactly("copied");
    assertThat(listCopiedSegmentsAfter(10_400)).containsExactly("uncopied");
  }

  @Test
  void aSteadyLoadKeepsItsRulesAtAnyBudget() {
    for (int cacheMebibytes = 8; cacheMebibytes <= 24; cacheMebibytes++) {
      var fleet = new PlannerFixture(3, (long) cacheMebibytes * MIB);
      for (int index = 0; index < 24; index++) {
        fleet.addSegment("small-" + index, 40_000, index == 0 ? 12_000 : 60 + 1500 / (1 + index));
      }
      fleet.addSegment("medium-0", 700_000, 1500, 0, 63);
      fleet.addSegment("medium-1", 700_000, 700, 0, 63);
      fleet.forwardedRates.put(List.of("medium-0", "medium-1"), 40);
      fleet.runSeconds(20);

      int epoch = fleet.getAssignment().epoch();
      fleet.runSeconds(4);
      assertThat(fleet.getAssignment().epoch()).as("%d MiB", cacheMebibytes).isEqualTo(epoch);
    }
  }

  @Test
  void theFailoversAndRetriesOfAStoreOutageChangeNoRule() {
    var fleet = new PlannerFixture(3, 300 * MIB);
    fleet.addSegment("first", MIB, 10_000);
    fleet.addSegment("second", MIB, 100);
    fleet.addSegment("third", MIB, 100);
    fleet.runSeconds(20);
    int epoch = fleet.getAssignment().epoch();

    fleet.staleMembers.addAll(fleet.reportingMembers);
    fleet.runSeconds(1);
    fleet.forwardedRates.put(List.of("second", "third"), 500);
    fleet.runSeconds(5);
    fleet.staleMembers.clear();
    fleet.probeRates.put("second", 10_000);
    fleet.runSeconds(2);
    assertThat(fleet.getAssignment().epoch()).isEqualTo(epoch);

    fleet.runSeconds(4);
    assertThat(fleet.getAssignment().epoch()).isNotEqualTo(epoch);
  }

  /** Gives "uncopied" one of {@code probeCounts} each second. The budget holds one copy. */
  private static List<String> listCopiedSegmentsAfter(int... probeCounts) {
    var fleet = new PlannerFixture(3, 5 * MIB);
    fleet.marginalHitRate = 1e-4f;
    fleet.addSegment("copied", MIB, 800);
    fleet.runSeconds(10);
    fleet.addSegment("uncopied", MIB, 400);
    fleet.runSeconds(60);
    for (int probeCount : probeCounts) {
      fleet.probeRates.put("uncopied", probeCount);
      fleet.runSeconds(1);
    }
    return List.copyOf(fleet.getAssignment().target().rules().keySet());
  }

  private static PlannerFixture runCampaign(int readerCount, long cacheBytes, int sizeDivisor) {
    var fleet = new PlannerFixture(readerCount, cacheBytes);
    fleet.addSegment("residents", 312 * MIB / sizeDivisor, 20_000);
    fleet.addSegment("opted-out", 95 * MIB / sizeDivisor, 20_000);
    fleet.addSegment("audience", 4 * MIB / sizeDivisor, 100);
    fleet.addSegment("other-audience", 4 * MIB / sizeDivisor, 100);
    fleet.forwardedRates.put(OPERANDS, 40);
    fleet.forwardedRates.put(List.of("other-audience", "residents", "opted-out"), 40);
    fleet.runSeconds(20);
    return fleet;
  }
}
