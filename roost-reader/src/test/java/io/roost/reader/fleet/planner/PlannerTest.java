package io.roost.reader.fleet.planner;

import static io.roost.reader.fleet.planner.FleetTimeouts.MESSAGE_TIMEOUT_TICKS;
import static io.roost.reader.fleet.planner.FleetTimeouts.TICK;
import static io.roost.reader.fleet.planner.FleetTimeouts.TICKS_PER_SECOND;
import static io.roost.reader.fleet.planner.FleetTimeouts.WARM_TIMEOUT_TICKS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentLoad;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.placement.SegmentRate;
import io.roost.protocol.placement.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @ValueSource(strings = {"killed", "killed while draining", "restarted", "without the store"})
  void aFailedMemberIsRemovedWhileTheSurvivorsAreNotWarm(String failure) {
    fleet.runSeconds(5);
    fleet.isWarm = false;
    List<Member> survivors = createMembers(0, 2);
    Member failed = fleet.reportingMembers.getLast();
    if (failure.equals("killed while draining")) {
      fleet.drainingMembers.add(failed);
      fleet.runSeconds(1);
    }
    assertThat(fleet.getServingMembers()).hasSize(3);
    switch (failure) {
      case "without the store" -> fleet.staleMembers.add(failed);
      case "restarted" ->
          fleet.reportingMembers.set(
              2, new Member(failed.id(), failed.address(), 100, failed.zone()));
      default -> fleet.reportingMembers.remove(failed);
    }
    fleet.runSeconds(2);

    assertThat(fleet.getServingMembers()).isEqualTo(survivors);
  }

  /** The zone's members leave in one tick, or in one second each. */
  @ParameterizedTest
  @CsvSource({"9, 9", "9, 1", "48, 48"})
  void aLostZoneAddsNoReplicaThatIsNotWarm(int memberCount, int failuresPerSecond) {
    var zones = new PlannerFixture(memberCount, 1 << 30);
    zones.addSegment("global", 30 << 20, 60_000);
    zones.addSegment("audience", 3 << 20, 3_000);
    zones.addSegment("small", 100 << 10, 300);
    zones.runSeconds(10);
    Placement before = zones.getAssignment().serving();
    assertThat(before.rules().values()).anyMatch(rule -> rule.replicaCount() >= 3);

    zones.loadingSegments = List.copyOf(before.rules().keySet());
    List<Member> failed =
        zones.reportingMembers.stream().filter(member -> member.zone().equals("z0")).toList();
    for (int second = 0; zones.getServingMembers().size() > 2 * memberCount / 3; second++) {
      failed.stream()
          .limit((long) (second + 1) * failuresPerSecond)
          .forEach(zones.reportingMembers::remove);
      zones.runSeconds(1);
    }
    zones.runSeconds(2);

    Placement after = zones.getAssignment().serving();
    for (String segment : before.rules().keySet()) {
      SegmentPlacement earlier = before.locateSegment(segment, zones.getLayout(segment));
      SegmentPlacement later = after.locateSegment(segment, zones.getLayout(segment));
      for (int key = 0; key < 40_000; key += 97) {
        assertThat(listHolders(earlier, key << 16, Math.max(2, earlier.getReplicaCount())))
            .as("the holders of key %d of %s", key, segment)
            .containsAll(listHolders(later, key << 16, later.getReplicaCount()));
      }
    }
  }

  private static List<Member> listHolders(SegmentPlacement placement, int id, int rankCount) {
    return IntStream.range(0, rankCount)
        .mapToObj(rank -> placement.getTopology().getMember(placement.getChoice(id, rank)))
        .toList();
  }

  @Test
  void aRemovalEndsNoHandoverToAJoiningReader() {
    fleet.isWarm = false;
    Member joiner = PlannerFixture.createMember(3);
    fleet.reportingMembers.set(2, joiner);
    fleet.runSeconds(5);

    assertThat(fleet.getServingMembers()).isEqualTo(createMembers(0, 2));
    assertThat(fleet.getAssignment().target().topology().getMembers()).contains(joiner);
  }

  @Test
  void aNewPlannerKeepsADrainingMemberUntilItIsSilent() {
    Placement target = createAssignment(0, 2).target();
    var assignment = new Assignment(1, createAssignment(0, 3).serving(), target, 0);
    var planner = new Planner(assignment, false, _ -> null, 0.1);
    runTicks(planner, TICKS_PER_SECOND, createMembers(0, 2), 2);
    assertThat(planner.getAssignment()).isEqualTo(assignment);

    runTicks(planner, TICKS_PER_SECOND, createMembers(0, 2), 2);
    assertThat(planner.getAssignment().serving().topology().getMembers())
        .isEqualTo(createMembers(0, 2));
  }

  @Test
  void aNewPlannerCountsEarlierSilenceAndStillNeedsWitnesses() {
    List<Member> survivors = createMembers(0, 6);
    var planner = new Planner(createAssignment(0, 9), false, _ -> null, 0.1);
    planner.restoreSilence(member -> survivors.contains(member) ? 0 : 5 * TICKS_PER_SECOND);
    List<Long> suspects = createMembers(6, 9).stream().map(Member::incarnation).toList();
    for (Member witness : survivors.subList(0, 2)) {
      assertThat(planner.getAssignment().serving().topology().getMemberCount()).isEqualTo(9);
      planner.recordReport(
          new MemberStatus(witness, false, false, 1 << 30, 1, suspects), LoadReport.EMPTY);
      planner.runTick(0);
    }

    assertThat(planner.getAssignment().serving().topology().getMembers()).isEqualTo(survivors);
  }

  @Test
  void aJoiningPlannerRemovesADeadMemberOfARunningFleetAfterTheMessageTimeout() {
    Planner planner = restorePlanner(createAssignment(0, 3), createMembers(0, 2));
    runTicks(planner, MESSAGE_TIMEOUT_TICKS + 1, createMembers(0, 2), 2);

    assertThat(planner.getAssignment().serving().topology().getMembers())
        .isEqualTo(createMembers(0, 2));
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
  void aRestartedFleetSavesItsMembersOnlyOnceItIsWarm() {
    Assignment saved = createAssignment(0, 3);
    Planner planner = restorePlanner(saved, List.of());
    List<Member> restarted =
        createMembers(0, 3).stream()
            .map(old -> new Member(old.id(), old.address(), old.incarnation() + 100, old.zone()))
            .toList();
    runTicks(planner, TICKS_PER_SECOND, restarted, 0);
    assertThat(planner.isSaveDue(saved, TICKS_PER_SECOND)).isFalse();

    runTicks(planner, 1, restarted, restarted.size());
    assertThat(planner.isSaveDue(saved, TICKS_PER_SECOND)).isTrue();
  }

  @Test
  void aRestartedFleetKeepsItsSavedRatesUntilItIsWarm() {
    Planner planner = restorePlanner(createAssignment(0, 1), List.of());
    PlannerFixture.restoreRates(planner, new SegmentRate("refused", 100, 100, 100));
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
    var planner = new Planner(new Assignment(1, serving, target, 0), false, _ -> null, 0.1);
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
    PlannerFixture.restoreRates(
        fleet.planner, new SegmentRate("low", 10, 10, 10), new SegmentRate("high", 20, 20, 10));
    var save = fleet.planner.startSave();
    reportProbe("later");
    fleet.runSeconds(1);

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
    var planner = new Planner(saved, true, _ -> null, 0.1);
    PlannerFixture.restoreRates(planner);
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
