package io.roost.reader.fleet.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LoadReport;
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
    List<Member> members = IntStream.range(0, 3).mapToObj(PlannerFixture::createMember).toList();
    Assignment saved = Assignment.createDefault(members.subList(0, 2), 1 << 30);
    var planner =
        new Planner(
            new Assignment(1, Assignment.EMPTY.serving(), saved.target(), 0),
            true,
            _ -> null,
            0.1,
            1 << 20);

    for (Member member : members) {
      planner.recordReport(
          new MemberStatus(member, false, false, 1 << 30, 0, List.of()), LoadReport.EMPTY);
    }
    planner.runTick(0);

    assertThat(planner.getAssignment().serving().topology()).isEqualTo(saved.target().topology());
    assertThat(planner.getAssignment().target().topology().getMemberCount()).isEqualTo(3);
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

  private void reportProbe(String segment) {
    fleet.planner.recordReport(
        new MemberStatus(fleet.reportingMembers.getFirst(), false, false, 1 << 30, 0, List.of()),
        new LoadReport(List.of(new SegmentLoad(segment, 1, 1)), Map.of()));
  }
}
