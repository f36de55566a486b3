package io.roost.reader.fleet;

import static io.roost.protocol.placement.Topology.NO_MEMBER;
import static io.roost.reader.fleet.planner.FleetTimeouts.MESSAGE_TIMEOUT_TICKS;
import static io.roost.reader.fleet.planner.FleetTimeouts.MOVE_TICKS;
import static io.roost.reader.fleet.planner.FleetTimeouts.REPORT_TICKS;
import static io.roost.reader.fleet.planner.FleetTimeouts.TICK;
import static io.roost.reader.fleet.planner.FleetTimeouts.WARM_TIMEOUT_TICKS;

import io.roost.cache.LoadProgress;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.AssignmentCodec;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.Topology;
import io.roost.reader.fleet.planner.MemberStatus;
import io.roost.storage.store.StoreException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One reader's part in the fleet. It owns the reader's one assignment, and its {@link
 * PlannerStateMachine} while it holds the lease. Any thread may read the volatile fields.
 *
 * <p>It repeats one cycle: find the planner if it is unknown, sample the reader, report, and accept
 * the plan. Without a planner it keeps its assignment.
 *
 * <p>A reader is <em>warm</em> when the pages that it has yet to load would cause few misses:
 * {@link #isWarm} is the only test. The planner moves traffic by it, and readiness follows it.
 */
final class MemberStateMachine extends StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberStateMachine.class);

  /** A reader that no planner has admitted by then reports ready and serves as it is. */
  private static final int JOIN_TIMEOUT_TICKS = WARM_TIMEOUT_TICKS + 5 * MESSAGE_TIMEOUT_TICKS;

  /** A draining reader stops waiting for a planner that has been silent for this long. */
  private static final int PLANNER_TIMEOUT_TICKS = 3 * MESSAGE_TIMEOUT_TICKS / 2;

  /** A load takes several rounds of the planner's event loop, and would then time out. */
  private static final int SLOW_REPLY_TICKS = MESSAGE_TIMEOUT_TICKS / 2;

  /** How long clients get to notice that a reader has left. */
  private static final int NOTICE_TICKS = MESSAGE_TIMEOUT_TICKS / 2;

  /** Traffic that moves to a warm reader misses at most this much more often. */
  private static final double MAX_MISSING_SHARE = 0.001;

  /** A quarter of the reads a second with which S3 starts a prefix, for each of 200 readers. */
  private static final double MAX_MISSING_RATE = 7;

  /** The mean read limit is up to two reports old, so it must not undo a sudden fall. */
  private static final double MAX_LIMIT_STEP = 1.25;

  /** A report in flight, the one that announces the drain, and one after the planner's tick. */
  private static final int DRAIN_REPORT_COUNT = 3;

  final RateFeed rates = new RateFeed(this);
  volatile MemberState state = MemberState.JOINING;
  volatile LocalAssignment localAssignment;
  volatile @Nullable PlannerStateMachine planner;

  private final PlannerLocator locator = new PlannerLocator(this);
  private final Set<Long> unreachableIncarnations = new LinkedHashSet<>();
  private final Set<String> loadingSegments = new LinkedHashSet<>();

  private List<Long> coldIncarnations = List.of();

  /** Whether the assignment comes from a planner. */
  private boolean hasPlan;

  private @Nullable CompletableFuture<LoadReport> unsentLoad;
  private boolean isPlannerBehind;
  private long stateTick;
  private int planCountInState;
  private long lastPlanTick;
  private long nextReportTick;
  private long nextRegistrationTick;
  private long changeId;
  private long warmTopologyId;

  MemberStateMachine(Environment environment, LocalAssignment emptyAssignment) {
    super(environment);
    localAssignment = emptyAssignment;
  }

  @Override
  void runTick() {
    if (tickCount >= nextRegistrationTick) {
      nextRegistrationTick = tickCount + MESSAGE_TIMEOUT_TICKS;
      startTask("register", this::renewRegistration);
    }
    if (state == MemberState.JOINING && !hasPlan && !environment.catalog().isFresh()) {
      stateTick = tickCount;
      return;
    }
    long stateTicks = tickCount - stateTick;
    if (state == MemberState.JOINING && stateTicks >= JOIN_TIMEOUT_TICKS) {
      endJoin();
    } else if (state == MemberState.DRAINING
        && ((planCountInState >= DRAIN_REPORT_COUNT && !isHandoverPending())
            || stateTicks >= WARM_TIMEOUT_TICKS + MOVE_TICKS + PLANNER_TIMEOUT_TICKS
            || tickCount - lastPlanTick >= PLANNER_TIMEOUT_TICKS)) {
      advanceState(MemberState.LEFT);
    } else if (state == MemberState.LEFT && stateTicks >= NOTICE_TICKS) {
      stopped.complete(null);
    }
    if (tickCount >= nextReportTick) {
      startTask("report to the planner", this::runCycle);
    }
  }

  void startDrain() {
    advanceState(MemberState.DRAINING);
    if (List.of(self).containsAll(getAssignment().serving().topology().getMembers())) {
      stopped.complete(null);
    }
  }

  /**
   * Fails with {@code conflict} unless this reader is the planner and has an assignment. Without
   * the store it will not become one, so {@code reader_unavailable} lets the sender take the lease.
   */
  PlanMessage answerReport(ReportMessage report) {
    PlannerStateMachine current = planner;
    PlanMessage plan = current == null ? null : current.answerReport(report);
    if (plan == null) {
      throw new RoostException(
          current != null || environment.catalog().isFresh()
              ? ErrorCode.CONFLICT
              : ErrorCode.READER_UNAVAILABLE,
          "reader " + self.id() + " is not the planner");
    }
    return plan;
  }

  private CompletableFuture<?> renewRegistration() {
    long renewalTick = tickCount + FleetStore.REGISTRATION_EXPIRY.dividedBy(TICK) / 4;
    return environment
        .store()
        .addRegistration(registration)
        .thenRunAsync(() -> nextRegistrationTick = renewalTick, scheduler);
  }

  /** Reports ready without being warm or admitted. A reader without members serves alone. */
  private void endJoin() {
    if (!hasMembers(getAssignment())) {
      long cacheBytes = environment.settings().cacheBytes();
      Placement alone = Assignment.createDefault(List.of(self), cacheBytes).serving();
      setAssignment(Assignment.of(getAssignment().epoch() + 1, alone), List.of());
      hasPlan = false;
    }
    advanceState(MemberState.ACTIVE);
  }

  private CompletableFuture<?> runCycle() {
    nextReportTick = tickCount + REPORT_TICKS;
    return locator
        .findPlanner(!isLeaving())
        .whenCompleteAsync(
            (_, failure) -> {
              // Without permission for the lease, the reader serves alone.
              if (failure != null
                  && RoostException.from(failure) instanceof StoreException refusal
                  && refusal.getKind() == StoreException.Kind.REJECTED) {
                endJoin();
              }
            },
            scheduler)
        .thenComposeAsync(
            holder ->
                holder == null || stopped.isDone()
                    ? CompletableFuture.allOf()
                    : sampleLoad()
                        .thenComposeAsync(
                            load -> sendReport(holder, createReport(load)), scheduler),
            scheduler);
  }

  /**
   * Plans arrive only as replies, and matter most in an overload. So a report omits the load, which
   * is nearly all of its size, after a late or failed reply and while the cache thread is behind.
   */
  private CompletableFuture<LoadReport> sampleLoad() {
    if (isPlannerBehind) {
      return CompletableFuture.completedFuture(LoadReport.OMITTED);
    }
    if (unsentLoad == null) {
      unsentLoad = measureProgress().thenCompose(_ -> environment.dataPlane().drainLoad());
    }
    CompletableFuture<LoadReport> sample = unsentLoad;
    var timeout = new CompletableFuture<Void>();
    scheduler.schedule(REPORT_TICKS * TICK.toNanos(), () -> timeout.complete(null));
    return CompletableFuture.anyOf(sample, timeout)
        .handleAsync(
            (_, _) -> {
              if (!sample.isDone()) {
                return LoadReport.OMITTED;
              }
              unsentLoad = null;
              return sample.join();
            },
            scheduler);
  }

  /** Tests whether this reader is warm for the target's members, and for each of its new rules. */
  private CompletableFuture<?> measureProgress() {
    Placement serving = getAssignment().serving();
    Placement target = getAssignment().target();
    Topology topology = target.topology();
    // A plan can precede the reader's admission. Its empty share in that plan proves nothing.
    boolean isAdmitted = warmTopologyId != 0 || topology.findMemberIndex(self) != NO_MEMBER;
    List<CompletableFuture<?>> tests = new ArrayList<>();
    if (hasPlan
        && isAdmitted
        && warmTopologyId != topology.getId()
        && rates.hasRatesFor(topology)) {
      tests.add(runIfWarm(null, () -> warmTopologyId = topology.getId()));
    }
    loadingSegments.clear();
    Stream.concat(serving.rules().keySet().stream(), target.rules().keySet().stream())
        .filter(name -> !Objects.equals(serving.rules().get(name), target.rules().get(name)))
        .forEach(loadingSegments::add);
    loadingSegments.forEach(name -> tests.add(runIfWarm(name, () -> loadingSegments.remove(name))));
    return CompletableFuture.allOf(tests.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> runIfWarm(@Nullable String segment, Runnable action) {
    return environment
        .dataPlane()
        .measureProgress(segment)
        .thenAcceptAsync(
            progress -> {
              if (isWarm(progress)) {
                action.run();
              }
            },
            scheduler);
  }

  private ReportMessage createReport(LoadReport load) {
    var status =
        new MemberStatus(
            self,
            isLeaving(),
            !environment.catalog().isFresh(),
            environment.settings().cacheBytes(),
            warmTopologyId,
            List.copyOf(unreachableIncarnations));
    unreachableIncarnations.clear();
    return new ReportMessage(
        status,
        load,
        AssignmentCodec.getTopologyIds(getAssignment()),
        changeId,
        List.copyOf(loadingSegments),
        (float) environment.dataPlane().getReadLimit());
  }

  private CompletableFuture<Void> sendReport(Registration holder, ReportMessage report) {
    boolean isHolder = holder.equals(registration);
    // The planner may have stopped while this cycle sampled the load.
    if (isHolder && planner == null && locator.hasPlanner() && !stopped.isDone()) {
      LOGGER.info("This reader is now the planner");
      Assignment current = hasPlan && hasMembers(getAssignment()) ? getAssignment() : null;
      var started = new PlannerStateMachine(environment, current);
      planner = started;
      var _ = started.stopped.thenRun(() -> stopPlanning());
      started.runTicks();
    }
    long sendTick = tickCount;
    return (isHolder
            ? CompletableFuture.supplyAsync(() -> answerReport(report), scheduler)
            : environment.transport().sendReport(holder, report, getAssignment()))
        .whenCompleteAsync(
            (_, failure) -> {
              isPlannerBehind = failure != null || tickCount - sendTick >= SLOW_REPLY_TICKS;
              if (failure != null) {
                handleRefusal(holder, RoostException.from(failure).getCode());
              }
            },
            scheduler)
        .thenAcceptAsync(
            plan -> {
              equalizeReadLimit(plan.meanReadLimit() / report.readLimit());
              acceptPlan(plan);
            },
            scheduler);
  }

  /**
   * Throttled responses alone take minutes to even the readers' shares of the store, and meanwhile
   * one reader refuses misses while another prefetches. See
   * journal/decisions/restart-and-handover.md.
   */
  private void equalizeReadLimit(double factor) {
    if (factor > 0 && Double.isFinite(factor)) {
      environment
          .dataPlane()
          .scaleReadLimit(Math.clamp(Math.sqrt(factor), 1 / MAX_LIMIT_STEP, MAX_LIMIT_STEP));
    }
  }

  private void stopPlanning() {
    planner = null;
    locator.recordFailure(registration, ErrorCode.CONFLICT);
  }

  private void handleRefusal(Registration holder, ErrorCode code) {
    locator.recordFailure(holder, code);
    if (!hasPlan && holder.equals(registration)) {
      nextReportTick = tickCount;
    }
    if (code == ErrorCode.INVALID_ARGUMENT) {
      nextRegistrationTick = tickCount;
    }
  }

  private void acceptPlan(PlanMessage plan) {
    locator.recordReply();
    changeId = plan.changeId();
    planCountInState++;
    lastPlanTick = tickCount;
    // A planner of release 0cd6bf2 names no serving members until it has probed the saved ones.
    if (hasMembers(plan.assignment()) || !hasMembers(getAssignment())) {
      setAssignment(plan.assignment(), plan.coldIncarnations());
      hasPlan = plan.assignment().target().topology().getMemberCount() > 0;
      rates.acceptPlan(plan);
    }
    if (state == MemberState.JOINING
        && isServing()
        && !isMoving()
        && warmTopologyId != 0
        && !hasColdPeer()) {
      advanceState(MemberState.ACTIVE);
    } else if (state == MemberState.JOINING && planCountInState == 1) {
      // The planner's next tick admits this reader.
      nextReportTick = tickCount + 1;
    }
    for (Member suspect : plan.suspects()) {
      var _ =
          environment
              .transport()
              .sendPing(suspect)
              .handleAsync(
                  (_, failure) ->
                      failure != null && unreachableIncarnations.add(suspect.incarnation()),
                  scheduler);
    }
  }

  private void setAssignment(Assignment next, List<Long> nextColdIncarnations) {
    Assignment previous = getAssignment();
    if (next.equals(previous) && nextColdIncarnations.equals(coldIncarnations)) {
      return;
    }
    coldIncarnations = nextColdIncarnations;
    var local = new LocalAssignment(next, self, coldIncarnations);
    environment.dataPlane().setAssignment(local);
    localAssignment = local;
    List<Member> members = next.serving().topology().getMembers();
    if (!members.equals(previous.serving().topology().getMembers())) {
      LOGGER.info("The member list changed; reader count: {}", members.size());
      environment.transport().retainConnections(next);
    }
  }

  /**
   * What other readers still serve must match their misses. What this reader serves from its start
   * has no such holder, so those misses must only fit in its share of the store's request rate.
   */
  private boolean isWarm(LoadProgress progress) {
    double maxRate = MAX_MISSING_SHARE * progress.shareHitRate();
    return progress.missingIncomingRate() <= maxRate
        && (warmTopologyId != 0
            || progress.missingServedRate() <= Math.max(maxRate, MAX_MISSING_RATE));
  }

  private Assignment getAssignment() {
    return localAssignment.getAssignment();
  }

  /** The checks that this reader would forward to such a peer could fail. */
  private boolean hasColdPeer() {
    return getAssignment().serving().topology().getMembers().stream()
        .anyMatch(member -> !member.equals(self) && localAssignment.isCold(member));
  }

  /** The slots of local segments move in steps, which the next reader's drain would interrupt. */
  private boolean isMoving() {
    Topology serving = getAssignment().serving().topology();
    return serving.getScheme().hasLocalSegments()
        && serving.getId() != getAssignment().target().topology().getId();
  }

  private boolean isServing() {
    return localAssignment.getServingIndex() != NO_MEMBER;
  }

  private static boolean hasMembers(Assignment assignment) {
    return assignment.serving().topology().getMemberCount() > 0;
  }

  private boolean isLeaving() {
    return state.compareTo(MemberState.DRAINING) >= 0;
  }

  private boolean isHandoverPending() {
    return isServing() && getAssignment().target().topology().findMemberIndex(self) == NO_MEMBER;
  }

  private void advanceState(MemberState next) {
    if (next.compareTo(state) > 0) {
      state = next;
      stateTick = tickCount;
      planCountInState = 0;
    }
  }
}
