package io.roost.reader.fleet;

import static io.roost.protocol.placement.Topology.NO_MEMBER;
import static java.util.Objects.requireNonNull;

import io.roost.cache.LoadProgress;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.AssignmentCodec;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.Topology;
import io.roost.reader.fleet.planner.MemberStatus;
import io.roost.reader.fleet.planner.Planner;
import io.roost.storage.store.StoreException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * One reader's part in the fleet. It owns the reader's one assignment.
 *
 * <p>It repeats one cycle: find the planner if it is unknown, sample the reader, report, and accept
 * the plan. Without a planner it keeps its assignment.
 *
 * <p>A reader is <em>warm</em> when the pages that it has yet to load would cause few misses:
 * {@link #isWarm} is the only test. The planner moves traffic by it, and readiness follows it.
 */
public final class MemberStateMachine implements StateMachine {
  public static final Duration REPORT_INTERVAL = TICK.multipliedBy(4);

  /** A reader that no planner has admitted by then reports ready and serves as it is. */
  private static final Duration JOIN_TIMEOUT = Planner.WARM_TIMEOUT.plusSeconds(10);

  /** Traffic that moves to a warm reader misses at most this much more often. */
  private static final double MAX_MISSING_SHARE = 0.001;

  /** A quarter of the reads a second with which S3 starts a prefix, for each of 200 readers. */
  private static final double MAX_MISSING_RATE = 7;

  /** A draining reader stops waiting for a planner that has been silent for this long. */
  private static final Duration PLANNER_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration DRAIN_TIMEOUT = Planner.WARM_TIMEOUT.plus(PLANNER_TIMEOUT);

  /** How long clients get to notice that a reader has left. */
  private static final Duration NOTICE_DELAY = Duration.ofSeconds(1);

  private static final Duration REGISTRATION_INTERVAL = FleetStore.REGISTRATION_EXPIRY.dividedBy(4);

  /** Afterwards a segment's former replicas may have evicted it, or lack its current version. */
  static final Duration MOVE_DURATION = Duration.ofSeconds(10);

  /** A report in flight, the one that announces the drain, and one after the planner's tick. */
  private static final int DRAIN_REPORT_COUNT = 3;

  private static final int MAX_REPORTED_SEGMENT_COUNT = 3000;

  private final Member self;
  private final long cacheBytes;
  private final Catalog catalog;
  private final PlannerLocator locator;
  private final RateFeed rates;
  private final SequencedSet<Long> unreachableIncarnations = new LinkedHashSet<>();

  /** When each segment last changed between placement by name and by range. */
  private final Map<String, Long> moveNanosBySegment = new HashMap<>();

  private volatile MemberState state = MemberState.JOINING;
  private long stateNanos;
  private Assignment assignment = Assignment.EMPTY;

  /** Whether the reader has made {@link #assignment} itself, for want of a planner. */
  private boolean isAlone;

  private long changeId;
  private int planCountInState;
  private long lastPlanNanos;
  private boolean isReporting;
  private long nextReportNanos;
  private long nextRegistrationNanos;

  /** The target that the sample in flight measures, or 0 if the cache lacks its rates. */
  private long sampledTopologyId;

  private long warmTopologyId;

  public MemberStateMachine(FleetSettings settings, Catalog catalog, Time now) {
    this.catalog = catalog;
    self = settings.self();
    cacheBytes = settings.cacheBytes();
    rates = new RateFeed(self);
    locator = new PlannerLocator(Registration.of(self));
    stateNanos = now.nanos();
    lastPlanNanos = now.nanos();
    nextReportNanos = now.nanos();
    nextRegistrationNanos = now.nanos();
  }

  /** Returns what a reader has before its first plan. Its epoch is older than any planner's. */
  static Assignment createEmptyAssignment(Time now) {
    return Assignment.of(
        PlannerStateMachine.getClockEpoch(now) - (1 << 30), Assignment.EMPTY.serving());
  }

  /** Any thread may call it. */
  public MemberState getState() {
    return state;
  }

  /** Any thread may call it. */
  public boolean isHot(String segment) {
    return rates.isHot(segment);
  }

  @Override
  public void handleEvent(Event event, Time now, List<Action> actions) {
    switch (event) {
      case Event.Tick _ -> runTick(now, actions);
      case Event.StopRequested _ -> startDrain(now, actions);
      case Event.LeaseRead(PlannerLease lease) -> {
        PlannerLease update = locator.recordLease(lease, !isLeaving(), now);
        if (update != null) {
          actions.add(new Action.WriteLease(update));
        } else {
          startReport(actions);
        }
      }
      case Event.Succeeded(Action.WriteLease(PlannerLease lease)) -> {
        locator.recordWrite(lease);
        startReport(actions);
      }
      case Event.ReaderSampled(ReaderSample sample) ->
          actions.add(
              new Action.SendReport(
                  requireNonNull(locator.getPlanner()), createReport(sample), assignment));
      case Event.PlanReceived(PlanMessage plan) -> acceptPlan(plan, now, actions);
      case Event.Failed(Action action, RoostException failure) ->
          handleFailure(action, failure, now, actions);
      default -> {}
    }
    rates.handleEvent(event, actions);
  }

  private void runTick(Time now, List<Action> actions) {
    if (now.nanos() - nextRegistrationNanos >= 0) {
      nextRegistrationNanos = now.nanos() + REGISTRATION_INTERVAL.toNanos();
      actions.add(new Action.Register());
    }
    if (state == MemberState.JOINING && !hasPlan() && !catalog.isFresh()) {
      stateNanos = now.nanos();
      return;
    }
    switch (state) {
      case JOINING -> {
        if (now.hasElapsed(JOIN_TIMEOUT, stateNanos)) {
          endJoin(now, actions);
        }
      }
      case ACTIVE -> {}
      case DRAINING -> {
        if ((planCountInState >= DRAIN_REPORT_COUNT && !isHandoverPending())
            || now.hasElapsed(DRAIN_TIMEOUT, stateNanos)
            || now.hasElapsed(PLANNER_TIMEOUT, lastPlanNanos)) {
          advanceState(MemberState.LEFT, now);
        }
      }
      case LEFT -> {
        if (now.hasElapsed(NOTICE_DELAY, stateNanos)) {
          actions.add(new Action.Stop());
          return;
        }
      }
    }
    if (!isReporting && now.nanos() - nextReportNanos >= 0) {
      isReporting = true;
      nextReportNanos = now.nanos() + REPORT_INTERVAL.minus(TICK.dividedBy(2)).toNanos();
      actions.add(locator.getPlanner() == null ? new Action.ReadLease() : createSampleAction());
    }
  }

  /** Reports ready without being warm or admitted. A reader without members serves alone. */
  private void endJoin(Time now, List<Action> actions) {
    if (!hasMembers(assignment)) {
      Placement alone = Assignment.createDefault(List.of(self), cacheBytes).serving();
      setAssignment(Assignment.of(createEmptyAssignment(now).epoch() + 1, alone), now, actions);
      isAlone = true;
    }
    advanceState(MemberState.ACTIVE, now);
  }

  private void startDrain(Time now, List<Action> actions) {
    advanceState(MemberState.DRAINING, now);
    if (List.of(self).containsAll(assignment.serving().topology().getMembers())) {
      actions.add(new Action.Stop());
    }
  }

  /** Continues the cycle after the lease has been read or written. */
  private void startReport(List<Action> actions) {
    Registration planner = locator.getPlanner();
    if (planner == null) {
      isReporting = false;
      return;
    }
    if (planner.equals(Registration.of(self))) {
      actions.add(new Action.StartPlanner(hasPlan() && hasMembers(assignment) ? assignment : null));
    }
    actions.add(createSampleAction());
  }

  private Action createSampleAction() {
    Topology target = assignment.target().topology();
    // A plan can precede the reader's admission. Its empty share in that plan proves nothing.
    boolean isAdmitted = warmTopologyId != 0 || target.findMemberIndex(self) != NO_MEMBER;
    boolean isLoading =
        hasPlan() && isAdmitted && warmTopologyId != target.getId() && rates.hasRatesFor(target);
    sampledTopologyId = isLoading ? target.getId() : 0;
    return new Action.SampleReader(isLoading);
  }

  private void handleFailure(
      Action action, RoostException failure, Time now, List<Action> actions) {
    switch (action) {
      case Action.Register _ ->
          nextRegistrationNanos = now.nanos() + FleetTransport.MESSAGE_TIMEOUT.toNanos();
      case Action.PingMember(Member suspect) -> unreachableIncarnations.add(suspect.incarnation());
      case Action.SampleReader _ -> isReporting = false;
      case Action.ReadLease _, Action.WriteLease _ -> {
        isReporting = false;
        if (failure instanceof StoreException refusal
            && refusal.getKind() == StoreException.Kind.REJECTED) {
          // Without permission for the lease, the reader serves alone.
          endJoin(now, actions);
        }
      }
      case Action.SendReport report -> {
        isReporting = false;
        locator.recordFailure(report.planner(), failure.getCode(), now);
        if (!hasPlan() && report.planner().equals(Registration.of(self))) {
          nextReportNanos = now.nanos();
        }
        if (failure.getCode() == ErrorCode.INVALID_ARGUMENT) {
          nextRegistrationNanos = now.nanos();
        }
      }
      default -> {}
    }
  }

  private ReportMessage createReport(ReaderSample sample) {
    if (sampledTopologyId != 0 && isWarm(sample.progress())) {
      warmTopologyId = sampledTopologyId;
    }
    var status =
        new MemberStatus(
            self,
            isLeaving(),
            !catalog.isFresh(),
            cacheBytes,
            warmTopologyId,
            List.copyOf(unreachableIncarnations));
    unreachableIncarnations.clear();
    return new ReportMessage(
        status,
        sample.load().limitSegments(MAX_REPORTED_SEGMENT_COUNT),
        AssignmentCodec.getTopologyIds(assignment),
        changeId);
  }

  private void acceptPlan(PlanMessage plan, Time now, List<Action> actions) {
    isReporting = false;
    locator.recordReply();

    changeId = plan.changeId();
    planCountInState++;
    lastPlanNanos = now.nanos();
    // A planner of release 0cd6bf2 names no serving members until it has probed the saved ones.
    if (hasMembers(plan.assignment()) || !hasMembers(assignment)) {
      setAssignment(plan.assignment(), now, actions);
      rates.acceptPlan(plan, now, actions);
    }
    if (isServing() && warmTopologyId != 0) {
      advanceState(MemberState.ACTIVE, now);
    }
    plan.suspects().forEach(suspect -> actions.add(new Action.PingMember(suspect)));
  }

  private void setAssignment(Assignment next, Time now, List<Action> actions) {
    boolean hasExpiredMoves =
        moveNanosBySegment.values().removeIf(nanos -> now.hasElapsed(MOVE_DURATION, nanos));
    if (!hasExpiredMoves && next.equals(assignment)) {
      return;
    }
    Placement previous = hasPlan() ? assignment.target() : next.target();
    Stream.concat(previous.rules().keySet().stream(), next.target().rules().keySet().stream())
        .filter(
            name -> previous.getRule(name).isByRange() != next.target().getRule(name).isByRange())
        .forEach(name -> moveNanosBySegment.put(name, now.nanos()));
    assignment = next;
    isAlone = false;
    actions.add(
        new Action.SetAssignment(new LocalAssignment(next, self, moveNanosBySegment.keySet())));
  }

  /**
   * While other readers serve this reader's share, it must match their misses. Once it serves, its
   * misses must only fit in its share of the store's request rate.
   */
  private boolean isWarm(LoadProgress progress) {
    boolean hasOtherHolders = !isServing() || warmTopologyId != 0;
    return progress.missingHitRate()
        <= Math.max(
            MAX_MISSING_SHARE * progress.shareHitRate(), hasOtherHolders ? 0 : MAX_MISSING_RATE);
  }

  private boolean isServing() {
    return assignment.serving().topology().findMemberIndex(self) != NO_MEMBER;
  }

  private boolean hasPlan() {
    return !isAlone && assignment.target().topology().getMemberCount() > 0;
  }

  private static boolean hasMembers(Assignment assignment) {
    return assignment.serving().topology().getMemberCount() > 0;
  }

  private boolean isLeaving() {
    return state.compareTo(MemberState.DRAINING) >= 0;
  }

  private boolean isHandoverPending() {
    return isServing() && assignment.target().topology().findMemberIndex(self) == NO_MEMBER;
  }

  private void advanceState(MemberState next, Time now) {
    if (next.compareTo(state) > 0) {
      state = next;
      stateNanos = now.nanos();
      planCountInState = 0;
    }
  }
}
