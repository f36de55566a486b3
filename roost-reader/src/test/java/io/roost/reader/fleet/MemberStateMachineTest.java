package io.roost.reader.fleet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.cache.LoadProgress;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.KeySample;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import io.roost.storage.SegmentVersion;
import io.roost.storage.store.WriteCondition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** This reader's clock is an hour ahead, and the planner answers no request for a renewal. */
final class MemberStateMachineTest {
  private static final Registration PLANNER = new Registration(new HostPort("localhost", 1), 1);
  private static final Member SELF = new Member("self", new HostPort("localhost", 2), 2, "");
  private static final Member PEER = new Member("peer", new HostPort("localhost", 3), 3, "");
  private static final Topology TOPOLOGY =
      Assignment.createDefault(List.of(SELF, PEER), 1 << 30).target().topology();
  private static final SegmentRule BY_RANGE = new SegmentRule(true, 1);

  private static final Catalog EMPTY_CATALOG =
      new Catalog() {
        @Override
        public boolean isFresh() {
          return true;
        }

        @Override
        public SegmentVersion findLatestVersion(String segment) {
          return null;
        }

        @Override
        public Stream<String> streamSegmentNames() {
          return Stream.empty();
        }
      };

  private long elapsedMillis;
  private final MemberStateMachine machine =
      new MemberStateMachine(
          new FleetSettings(SELF, 1 << 30, 1 << 20, 0.1), EMPTY_CATALOG, getTime());
  private PlannerLease lease = createLease();

  /** The planner's reply is {@code assignment} if this is null. */
  private ErrorCode reportError;

  private Assignment assignment = Assignment.of(1, new Placement(TOPOLOGY, Map.of()));
  private LocalAssignment localAssignment;
  private ReaderSample sample = new ReaderSample(LoadReport.EMPTY, new LoadProgress(0, 0));
  private int plannerStartCount;
  private ReportMessage lastReport;

  @Test
  void leavesTheLeaseWithAStartingPlannerForTenSeconds() {
    reportError = ErrorCode.CONFLICT;
    assertTakesLeaseAfter(10_000 + PlannerLease.RENEWAL_TIMEOUT.toMillis());
  }

  @Test
  void takesTheLeaseOfAnUnreachablePlannerOnlyAfterANewFailure() {
    reportError = ErrorCode.READER_UNAVAILABLE;
    assertTakesLeaseAfter(PlannerLease.RENEWAL_TIMEOUT.toMillis());

    lease = createLease();
    reportError = ErrorCode.CONFLICT;
    runTicks(10_000);
    assertThat(lease).isEqualTo(createLease());
  }

  @Test
  void fillsASegmentFromItsFormerReplicasForALimitedTimeAfterEachMove() {
    setRules(Map.of("a", BY_RANGE));
    assertThat(localAssignment.getMovedSegments()).isEmpty();

    setRules(Map.of("b", BY_RANGE, "c", SegmentRule.ALL_READERS));
    runTicks(MemberStateMachine.MOVE_DURATION.toMillis() - 1000);
    assertThat(localAssignment.getMovedSegments()).containsExactlyInAnyOrder("a", "b");

    runTicks(1000);
    assertThat(localAssignment.getMovedSegments()).isEmpty();
  }

  @Test
  void hasNoMembersBeforeItsFirstPlanAndServesAloneAfterTheJoinTimeout() {
    reportError = ErrorCode.CONFLICT;
    runTicks(25_000);
    assertThat(localAssignment).isNull();
    assertThat(machine.getState()).isEqualTo(MemberState.JOINING);

    runTicks(200);
    assertThat(localAssignment.getAssignment().serving().topology().getMembers())
        .containsExactly(SELF);
    assertThat(machine.getState()).isEqualTo(MemberState.ACTIVE);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 1000, 7, true",
    "true, 1000, 8, false",
    "true, 100000, 100, true",
    "false, 1000, 1, true",
    "false, 1000, 2, false"
  })
  void isWarmByTheMissesThatItsUnloadedPagesWouldCause(
      boolean isServing, int shareHitRate, int missingHitRate, boolean isWarm) {
    Placement serving =
        isServing
            ? assignment.serving()
            : Assignment.createDefault(List.of(PEER), 1 << 30).serving();
    assignment = new Assignment(1, serving, assignment.target(), 0);
    sample = new ReaderSample(LoadReport.EMPTY, new LoadProgress(missingHitRate, shareHitRate));
    runTicks(5000);

    assertThat(lastReport.status().warmTopologyId()).isEqualTo(isWarm ? TOPOLOGY.getId() : 0);
    assertThat(machine.getState())
        .isEqualTo(isWarm && isServing ? MemberState.ACTIVE : MemberState.JOINING);
  }

  @Test
  void isNotWarmForAPlanThatPrecedesItsAdmission() {
    Assignment admitted = assignment;
    assignment = Assignment.createDefault(List.of(PEER), 1 << 30);
    runTicks(2000);
    assertThat(lastReport.status().warmTopologyId()).isZero();

    assignment = admitted;
    sample = new ReaderSample(LoadReport.EMPTY, new LoadProgress(1000, 1000));
    runTicks(2000);
    assertThat(machine.getState()).isEqualTo(MemberState.JOINING);
  }

  @Test
  void aReportOfAnEarlierReleaseHasNoKeySample() {
    sample =
        new ReaderSample(
            new LoadReport(List.of(), Map.of(), new KeySample(List.of(0, 65_535), 8)),
            LoadProgress.UNKNOWN);
    runTicks(100);
    byte[] bytes = lastReport.encode();

    assertThat(ReportMessage.decode(bytes)).isEqualTo(lastReport);
    assertThat(ReportMessage.decode(Arrays.copyOf(bytes, bytes.length - 12)).load().rangeKeys())
        .isEqualTo(KeySample.UNAVAILABLE);
  }

  private void assertTakesLeaseAfter(long minMillis) {
    runTicks(minMillis);
    assertThat(lease.holder()).isEqualTo(PLANNER);
    assertThat(plannerStartCount).isZero();
    runTicks(4 * MemberStateMachine.REPORT_INTERVAL.toMillis());
    assertThat(lease.holder()).isEqualTo(Registration.of(SELF));
    assertThat(plannerStartCount).isPositive();
  }

  private void setRules(Map<String, SegmentRule> rules) {
    assignment = Assignment.of(assignment.epoch() + 1, new Placement(TOPOLOGY, rules));
    runTicks(MemberStateMachine.REPORT_INTERVAL.toMillis());
  }

  private void runTicks(long millis) {
    for (long endMillis = elapsedMillis + millis;
        elapsedMillis < endMillis;
        elapsedMillis += StateMachine.TICK.toMillis()) {
      handleEvent(new Event.Tick());
    }
  }

  private void handleEvent(Event event) {
    List<Action> actions = new ArrayList<>();
    machine.handleEvent(event, getTime(), actions);
    actions.forEach(action -> handleEvent(performAction(action)));
  }

  private Event performAction(Action action) {
    switch (action) {
      case Action.WriteLease write -> lease = write.lease();
      case Action.SetAssignment set -> localAssignment = set.assignment();
      case Action.SendReport send -> lastReport = send.report();
      case Action.StartPlanner _ -> plannerStartCount++;
      default -> {}
    }
    return switch (action) {
      case Action.ReadLease _ -> new Event.LeaseRead(lease);
      case Action.ReadSavedAssignment _ -> new Event.SavedAssignmentRead(Optional.empty());
      case Action.SampleReader _ -> new Event.ReaderSampled(sample);
      case Action.SendReport _ when reportError != null ->
          new Event.Failed(action, new RoostException(reportError, "injected"));
      case Action.SendReport _ ->
          new Event.PlanReceived(new PlanMessage(assignment, 1, 1, List.of(), List.of()));
      default -> new Event.Succeeded(action);
    };
  }

  private Time getTime() {
    return new Time(MILLISECONDS.toNanos(elapsedMillis), 4_600_000 + elapsedMillis);
  }

  private static PlannerLease createLease() {
    return new PlannerLease(PLANNER, 1_000_000, false, WriteCondition.NONE);
  }
}
