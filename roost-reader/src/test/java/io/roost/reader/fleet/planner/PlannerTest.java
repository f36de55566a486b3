package io.roost.reader.fleet.planner;

import static io.roost.reader.fleet.planner.FleetTimeouts.TICK;
import static io.roost.reader.fleet.planner.FleetTimeouts.TICKS_PER_SECOND;
import static io.roost.reader.fleet.planner.FleetTimeouts.WARM_TIMEOUT_TICKS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentLoad;
import io.roost.protocol.placement.SegmentRate;
import io.roost.protocol.placement.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PlannerTest {
  private final PlannerFixture fleet = new PlannerFixture(3, 1 << 30);

  @Test
  void runningSavedMembersServeUntilAJoiningPlannerIsWarm() {
    Assignment saved = createAssignment(0, 2);
    Planner planner = restorePlanner(saved, createMembers(0, 2));
    runTicks(planner, 1, createMembers(0, 3), 2);

    assertThat(planner.getAssignment().serving().topology()).isEqualTo(saved.target().topology());
    assertThat(planner.getAssignment().target().topology().getMemberCount()).isEqualTo(3);
  }

  @Test
  void aJoiningPlannerContinuesASavedHandover() {
    Placement serving = createAssignment(0, 2).serving();
    Planner planner =
        restorePlanner(
            new Assignment(1, serving, createAssignment(0, 3).target(), 0), createMembers(0, 3));
    runTicks(planner, 1, createMembers(0, 3), 2);

    assertThat(planner.getAssignment().serving()).isEqualTo(serving);
  }

  /** A known issue: see journal/bugs/dead-reader-awaits-disk-backlog.md. */
  @Test
  void expectedFailureADeadMemberIsRemovedWhileTheSurvivorsAreNotWarm() {
    fleet.runSeconds(5);
    assertThat(fleet.getServingMembers()).hasSize(3);
    fleet.isWarm = false;
    Member deadMember = fleet.reportingMembers.removeLast();
    fleet.runSeconds(10);
    List<Member> servingMembers = fleet.getServingMembers();

    assertThat(fleet.getAssignment().target().topology().getMembers())
        .isEqualTo(fleet.reportingMembers);
    fleet.isWarm = true;
    fleet.runSeconds(1);
    assertThat(fleet.getServingMembers()).isEqualTo(fleet.reportingMembers);
    assertThatThrownBy(() -> assertThat(servingMembers).doesNotContain(deadMember))
        .isInstanceOf(AssertionError.class);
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
  void aRestartedFleetServesItsSavedSlotsAtOnceAndNamesNoSavedProcess() {
    Topology saved = PlannerFixture.joinSingly(createMembers(0, 5));
    Planner planner = restorePlanner(Assignment.of(1, new Placement(saved, Map.of())), List.of());
    List<Member> restarted = new ArrayList<>();
    for (Member member : saved.getMembers()) {
      restarted.add(
          new Member(member.id(), member.address(), member.incarnation() + 100, member.zone()));
      runTicks(planner, 10 * TICKS_PER_SECOND, restarted, 0);

      Topology serving = planner.getAssignment().serving().topology();
      assertThat(serving.getMembers())
          .containsAll(restarted)
          .doesNotContainAnyElementsOf(saved.getMembers());
      assertThat(
              serving
                  .withProcesses(process -> saved.getMember(saved.findMemberIndex(process.id())))
                  .getId())
          .isEqualTo(saved.getId());
    }
  }

  @Test
  void aRestartedFleetKeepsItsSavedRatesUntilItIsWarm() {
    Planner planner = restorePlanner(createAssignment(0, 1), List.of());
    planner.restoreRate(new SegmentRate("refused", 100, 100, 100));
    Member saved = PlannerFixture.createMember(0);
    var restarted = new Member(saved.id(), saved.address(), 100, saved.zone());
    var load = new LoadReport(List.of(new SegmentLoad("answered", 1, 1)), Map.of());
    for (int tick = 0; tick < 20 * TICKS_PER_SECOND; tick++) {
      if (tick == 10 * TICKS_PER_SECOND) {
        assertThat(planner.startSave().apply(Stream.empty()).getFirst().probeRate()).isEqualTo(100);
      }
      long warmTopologyId = tick < 10 * TICKS_PER_SECOND ? 0 : 1;
      planner.recordReport(
          new MemberStatus(restarted, false, false, 1 << 30, warmTopologyId, List.of()), load);
      planner.runTick(tick * TICK.toNanos());
    }

    assertThat(planner.startSave().apply(Stream.empty()).getFirst().segment())
        .isEqualTo("answered");
  }

  @Test
  void removesTheSavedMembersThatDoNotStartAgain() {
    Planner planner = restorePlanner(createAssignment(0, 3), List.of());
    Member first = PlannerFixture.createMember(0);
    var restarted = List.of(new Member(first.id(), first.address(), 100, first.zone()));
    runTicks(planner, WARM_TIMEOUT_TICKS + 1, restarted, 0);

    assertThat(planner.getAssignment().serving().topology().getMembers()).isEqualTo(restarted);
  }

  @Test
  void aFleetThatRestartsWithNewIdsWaitsForNobody() {
    Planner planner = restorePlanner(createAssignment(0, 3), List.of());
    for (int endIndex = 4; endIndex <= 6; endIndex++) {
      runTicks(planner, 1, createMembers(3, endIndex), 0);
      assertThat(planner.getAssignment().serving().topology().getMembers())
          .isEqualTo(createMembers(3, endIndex));
    }
  }

  @Test
  void savesThePlacementFromBeforeTheDrainsInProgress() {
    fleet.addSegment("hot", 1000, 1000);
    fleet.runSeconds(10);
    Placement stable = fleet.getAssignment().target();
    assertThat(stable.rules()).isNotEmpty();
    for (Member member : fleet.reportingMembers) {
      fleet.drainingMembers.add(member);
      fleet.runSeconds(2);
      assertThat(fleet.planner.getAssignmentToSave().target()).isEqualTo(stable);
    }
    assertThat(fleet.getServingMembers()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRuleServesWhenItsReplicasAreWarmOrAfterATimeout(boolean becomesWarm) {
    fleet.addSegment("loaded", 1000, 1000);
    fleet.addSegment("loading", 1000, 1000);
    while (fleet.getAssignment().target().rules().isEmpty()) {
      fleet.runSeconds(1);
    }
    fleet.loadingSegments = List.of("loading");
    fleet.runSeconds(4);
    assertThat(fleet.getAssignment().serving().rules()).containsOnlyKeys("loaded");

    fleet.loadingSegments = becomesWarm ? List.of() : fleet.loadingSegments;
    fleet.runSeconds(1);
    assertThat(fleet.getAssignment().serving().rules()).containsOnlyKeys("loaded", "loading");
  }

  @Test
  void aNewPlannerContinuesAHandoverUntilEveryMemberHasReported() {
    Placement serving = createAssignment(0, 2).serving();
    Placement target = createAssignment(0, 3).target();
    var planner =
        new Planner(new Assignment(1, serving, target, 0), false, _ -> null, 0.1, 1 << 20);
    Member first = PlannerFixture.createMember(0);
    planner.recordReport(
        new MemberStatus(first, false, false, 1 << 30, target.topology().getId(), List.of()),
        LoadReport.EMPTY);
    planner.runTick(0);

    assertThat(planner.getAssignment().serving()).isEqualTo(serving);
  }

  @Test
  void aLateJoinerGetsTheWholeWarmTimeout() {
    fleet.isWarm = false;
    for (Member joiner : createMembers(3, 5)) {
      fleet.reportingMembers.add(joiner);
      fleet.runSeconds(14);
    }
    assertThat(fleet.getServingMembers()).hasSize(3);

    fleet.runSeconds(2);
    assertThat(fleet.getServingMembers()).hasSize(5);
  }

  @Test
  void aPauseOfThePlannerLowersNoRate() {
    fleet.addSegment("hot", 1000, 1000);
    fleet.runSeconds(20);
    fleet.nowNanos += SECONDS.toNanos(60);
    fleet.runSeconds(1);

    assertThat(fleet.planner.startSave().apply(Stream.empty()).getFirst().probeRate())
        .isGreaterThan(700);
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
      assertThat(fleet.planner.startSave().apply(Stream.empty())).hasSize(1);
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
  void aSaveUsesTheRatesOfItsStart() {
    var planner = new Planner(Assignment.EMPTY, false, _ -> null, 0.1, 1 << 20);
    planner.restoreRate(new SegmentRate("low", 10, 10, 10));
    planner.restoreRate(new SegmentRate("high", 20, 20, 10));
    var save = planner.startSave();
    planner.restoreRate(new SegmentRate("later", 30, 30, 10));

    assertThat(save.apply(Stream.empty())).map(SegmentRate::segment).containsExactly("high", "low");
  }

  @Test
  void needsAnotherSaveForProbesWhoseIntervalEndsAfterTheFirst() {
    reportProbe("a");
    assertThat(fleet.planner.startSave().apply(Stream.empty())).isEmpty();
    fleet.runSeconds(1);
    assertThat(fleet.planner.hasUnsavedRates()).isTrue();

    assertThat(fleet.planner.startSave().apply(Stream.empty())).hasSize(1);
    fleet.runSeconds(1);
    assertThat(fleet.planner.hasUnsavedRates()).isFalse();
  }

  private static List<Member> createMembers(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex).mapToObj(PlannerFixture::createMember).toList();
  }

  private static Assignment createAssignment(int startIndex, int endIndex) {
    return Assignment.createDefault(createMembers(startIndex, endIndex), 1 << 30);
  }

  private static Planner restorePlanner(Assignment saved, List<Member> answeringMembers) {
    var planner = new Planner(saved, true, _ -> null, 0.1, 1 << 20);
    answeringMembers.forEach(member -> planner.recordProbeReply(member, false));
    planner.finishRestore();
    return planner;
  }

  /** The members before the index {@code warmCount} have an earlier share. */
  private static void runTicks(
      Planner planner, long tickCount, List<Member> members, int warmCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      for (int i = 0; i < members.size(); i++) {
        long warmTopologyId = i < warmCount ? 1 : 0;
        planner.recordReport(
            new MemberStatus(members.get(i), false, false, 1 << 30, warmTopologyId, List.of()),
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
