package io.roost.reader.fleet.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentLoad;
import io.roost.protocol.placement.SegmentRate;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PlannerTest {
  private final PlannerFixture fleet = new PlannerFixture(3, 1 << 30);

  @Test
  void runningSavedMembersServeUntilAJoiningPlannerIsWarm() {
    Assignment saved = createAssignment(0, 2);
    Planner planner = restorePlanner(saved);

    runTicks(planner, 1, createMembers(0, 3), false, 0);

    assertThat(planner.getAssignment().serving().topology()).isEqualTo(saved.target().topology());
    assertThat(planner.getAssignment().target().topology().getMemberCount()).isEqualTo(3);
  }

  @Test
  void aJoiningPlannerContinuesASavedHandover() {
    Placement serving = createAssignment(0, 2).serving();
    Planner planner =
        restorePlanner(new Assignment(1, serving, createAssignment(0, 3).target(), 0));

    runTicks(planner, 1, createMembers(0, 3), false, 0);

    assertThat(planner.getAssignment().serving()).isEqualTo(serving);
  }

  @Test
  void aChangeOfMembersIsSavedWithoutWaitingForTheRateInterval() {
    fleet.runSeconds(60);
    Assignment saved = fleet.getAssignment();
    assertThat(fleet.planner.isSaveDue(saved, 10)).isFalse();

    fleet.drainingMembers.add(fleet.reportingMembers.getFirst());
    fleet.runSeconds(1);
    assertThat(fleet.planner.isSaveDue(saved, 10)).isTrue();
  }

  @Test
  void aRestartedFleetServesOnceItIsWarm() {
    Planner planner = restorePlanner(createAssignment(0, 3));
    List<Member> restarted = createMembers(3, 6);

    runTicks(planner, 200, restarted, false, 0);
    runTicks(planner, 100, restarted, true, 0);
    assertThat(planner.getAssignment().serving().topology().getMembers()).isEmpty();

    runTicks(planner, 1, restarted, false, planner.getAssignment().target().topology().getId());
    assertThat(planner.getAssignment().serving().topology().getMembers()).isEqualTo(restarted);
  }

  @Test
  void aRestartedFleetThatNeverGetsWarmServesAfterATimeout() {
    Planner planner = restorePlanner(createAssignment(0, 3));

    runTicks(planner, 45 * Planner.TICKS_PER_SECOND, createMembers(3, 6), false, 0);

    assertThat(planner.getAssignment().serving().topology().getMemberCount()).isEqualTo(3);
  }

  @Test
  void aMajorityOfJoiningReadersServesOnlyOnceItIsWarm() {
    fleet.reportingMembers.addAll(createMembers(3, 9));
    fleet.isWarm = false;
    fleet.runSeconds(10);
    assertThat(fleet.getServingMembers()).hasSize(3);

    fleet.isWarm = true;
    fleet.runSeconds(1);
    assertThat(fleet.getServingMembers()).hasSize(9);
  }

  @Test
  void announcesTheSegmentsThatNoSaveHasWhenAHandoverStarts() {
    fleet.addSegment("saved", 1000, 1);
    for (int i = 0; i < 2; i++) {
      fleet.runSeconds(1);
      assertThat(fleet.planner.startSave(Stream.empty())).hasSize(1);
    }
    reportProbe("recent");
    fleet.runSeconds(1);
    assertThat(fleet.announcedRates).isEmpty();

    reportProbe("latest");
    fleet.drainingMembers.add(fleet.reportingMembers.getFirst());
    fleet.runSeconds(1);
    assertThat(fleet.announcedRates)
        .allMatch(rate -> rate.probeRate() > 0)
        .extracting(SegmentRate::segment)
        .containsExactlyInAnyOrder("recent", "latest");
  }

  @Test
  void needsAnotherSaveForProbesWhoseIntervalEndsAfterTheFirst() {
    reportProbe("a");
    assertThat(fleet.planner.startSave(Stream.empty())).isEmpty();
    fleet.runSeconds(1);
    assertThat(fleet.planner.hasUnsavedRates()).isTrue();

    assertThat(fleet.planner.startSave(Stream.empty())).hasSize(1);
    fleet.runSeconds(1);
    assertThat(fleet.planner.hasUnsavedRates()).isFalse();
  }

  private static List<Member> createMembers(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex).mapToObj(PlannerFixture::createMember).toList();
  }

  private static Assignment createAssignment(int startIndex, int endIndex) {
    return Assignment.createDefault(createMembers(startIndex, endIndex), 1 << 30);
  }

  private static Planner restorePlanner(Assignment saved) {
    return new Planner(saved, true, _ -> null, 0.1, 1 << 20);
  }

  private static void runTicks(
      Planner planner, int tickCount, List<Member> members, boolean isStale, long warmTopologyId) {
    for (int tick = 0; tick < tickCount; tick++) {
      for (Member member : members) {
        planner.recordReport(
            new MemberStatus(member, false, isStale, 1 << 30, warmTopologyId, List.of()),
            LoadReport.EMPTY);
      }
      planner.runTick(0);
    }
  }

  private void reportProbe(String segment) {
    fleet.planner.recordReport(
        new MemberStatus(fleet.reportingMembers.getFirst(), false, false, 1 << 30, 0, List.of()),
        new LoadReport(List.of(new SegmentLoad(segment, 1, 1)), Map.of()));
  }
}
