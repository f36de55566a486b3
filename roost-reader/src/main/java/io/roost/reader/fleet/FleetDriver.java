package io.roost.reader.fleet;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.SegmentRate;
import io.roost.protocol.placement.Topology;
import io.roost.storage.store.StoreException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one reader's {@link MemberStateMachine}, and its {@link PlannerStateMachine} while it holds
 * the lease. It performs their actions and decides nothing. A real reader and the simulation differ
 * only in the interfaces that they pass in. Thread-safe; no method blocks.
 */
public final class FleetDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(FleetDriver.class);
  private static final int MAX_VERIFIED_COUNT = Topology.MAX_MEMBER_COUNT;

  private final Member self;
  private final Registration registration;
  private final FleetSettings settings;
  private final Scheduler scheduler;
  private final FleetTransport transport;
  private final FleetStore store;
  private final PeerMessageHandler messageHandler = new PeerMessageHandler();
  private final Set<Registration> verifiedSenders = ConcurrentHashMap.newKeySet();

  /** Null until {@link #start}, because the data plane is created with this driver. */
  private volatile @Nullable Runner<MemberStateMachine> member;

  private volatile @Nullable Runner<PlannerStateMachine> planner;
  private volatile LocalAssignment assignment;

  public FleetDriver(
      FleetSettings settings, Scheduler scheduler, FleetTransport transport, FleetStore store) {
    this.settings = settings;
    this.scheduler = scheduler;
    this.transport = transport;
    this.store = store;
    self = settings.self();
    registration = Registration.of(self);
    assignment =
        new LocalAssignment(MemberStateMachine.createEmptyAssignment(scheduler.getTime()), self);
  }

  /** Starts to join. Call it once, when the reader accepts connections. */
  public void start(Catalog catalog, DataPlane dataPlane) {
    var runner =
        new Runner<>(
            new MemberStateMachine(settings, catalog, scheduler.getTime()), catalog, dataPlane);
    member = runner;
    scheduler.execute(runner::runTick);
  }

  public Member getSelf() {
    return self;
  }

  /** Returns the one assignment of routing, fills, cache and disk. It starts without members. */
  public LocalAssignment getAssignment() {
    return assignment;
  }

  /**
   * Returns whether the reader takes new queries from peers and Java clients. After it has left,
   * those of a fleet that is shutting down would keep it from ever finishing its work.
   */
  public boolean acceptsQueries() {
    Runner<MemberStateMachine> runner = member;
    return runner != null && !runner.stopped.isDone() && !getMembers().isEmpty();
  }

  /** Returns the readers that callers use. */
  public List<Member> getMembers() {
    return assignment.getAssignment().serving().topology().getMembers();
  }

  /** Returns whether this reader has taken over its partitions and has not begun to drain. */
  public boolean isJoined() {
    return getState() == MemberState.ACTIVE;
  }

  public boolean isPlanner() {
    return planner != null;
  }

  /** Returns whether the fleet probes {@code segment} often enough to defer its version switch. */
  public boolean isHot(String segment) {
    Runner<MemberStateMachine> runner = member;
    return runner != null && runner.machine.isHot(segment);
  }

  /** Handles the payload of a peer message frame, and returns the payload of its reply. */
  public CompletableFuture<byte[]> handlePeerMessage(byte[] payload) {
    return messageHandler.handleMessage(this, payload);
  }

  public CompletableFuture<StatusMessage> handleProbe(StatusMessage probe) {
    return verifySender(probe.sender()).thenApply(_ -> new StatusMessage(self, getState()));
  }

  /** Fails with {@code conflict} unless this reader is the planner and has an assignment. */
  public CompletableFuture<PlanMessage> handleReport(ReportMessage report) {
    return planner == null
        ? CompletableFuture.failedFuture(createNoPlannerError())
        : verifySender(report.status().member())
            .thenApplyAsync(_ -> answerReport(report), scheduler);
  }

  /**
   * Completes when other readers have loaded this reader's partitions and clients have moved. The
   * reader must keep serving until then, usually for seconds.
   */
  public CompletableFuture<?> drain() {
    return requireNonNull(member)
        .requestStop()
        .thenCompose(_ -> {
          Runner<PlannerStateMachine> runner = planner;
          return runner == null ? CompletableFuture.allOf() : runner.requestStop();
        })
        // If this fails, a planner deletes the registration when it has expired.
        .thenCompose(_ -> store.deleteRegistration(registration).handle((_, _) -> true));
  }

  private MemberState getState() {
    Runner<MemberStateMachine> runner = member;
    return runner == null ? MemberState.JOINING : runner.machine.getState();
  }

  private PlanMessage answerReport(ReportMessage report) {
    Runner<PlannerStateMachine> runner = planner;
    for (Action action :
        runner == null ? List.<Action>of() : runner.handleEvent(new Event.ReportReceived(report))) {
      if (action instanceof Action.SendPlan(PlanMessage plan)) {
        return plan;
      }
    }
    throw createNoPlannerError();
  }

  private RoostException createNoPlannerError() {
    return new RoostException(ErrorCode.CONFLICT, "reader " + self.id() + " is not the planner");
  }

  /** Neither a reader of another bucket nor a client that holds only the token is registered. */
  private CompletableFuture<Void> verifySender(Member member) {
    Registration sender = Registration.of(member);
    if (verifiedSenders.contains(sender)) {
      return CompletableFuture.allOf();
    }
    return store
        .hasRegistration(sender)
        .thenAccept(isRegistered -> {
          if (!isRegistered || sender.address().equals(self.address())) {
            throw Arguments.createError(
                "found no registration " + sender.getKey() + " in the store");
          }
          if (verifiedSenders.size() >= MAX_VERIFIED_COUNT) {
            verifiedSenders.clear();
          }
          verifiedSenders.add(sender);
        });
  }

  /** Feeds one machine its ticks and the results of its actions, on the scheduler's thread. */
  private final class Runner<M extends StateMachine> {
    final M machine;
    private final Catalog catalog;
    private final DataPlane dataPlane;
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final Set<Class<?>> failingActionTypes = new HashSet<>();

    Runner(M machine, Catalog catalog, DataPlane dataPlane) {
      this.machine = machine;
      this.catalog = catalog;
      this.dataPlane = dataPlane;
    }

    void runTick() {
      if (!stopped.isDone()) {
        try {
          handleEvent(new Event.Tick());
        } finally {
          scheduler.schedule(StateMachine.TICK.toNanos(), this::runTick);
        }
      }
    }

    CompletableFuture<Void> requestStop() {
      scheduler.execute(() -> handleEvent(new Event.StopRequested()));
      return stopped;
    }

    List<Action> handleEvent(Event event) {
      List<Action> actions = new ArrayList<>();
      try {
        if (!stopped.isDone()) {
          machine.handleEvent(event, scheduler.getTime(), actions);
        }
      } finally {
        startActions(actions);
      }
      return actions;
    }

    private void startActions(List<Action> actions) {
      for (Action action : actions) {
        var _ =
            CompletableFuture.completedFuture(action)
                .thenCompose(this::performAction)
                .handle((result, failure) -> {
                  scheduler.execute(() -> handleEvent(createEvent(action, result, failure)));
                  return true;
                });
      }
    }

    private Event createEvent(Action action, @Nullable Object result, @Nullable Throwable failure) {
      if (failure == null) {
        failingActionTypes.remove(action.getClass());
        return result instanceof Event event ? event : new Event.Succeeded(action);
      }
      RoostException cause = RoostException.from(failure);
      boolean isExpected =
          cause instanceof StoreException refusal
              ? refusal.getKind() == StoreException.Kind.PRECONDITION_FAILED
              : cause.getCode() != ErrorCode.INTERNAL;
      if (!isExpected && failingActionTypes.add(action.getClass())) {
        LOGGER.warn(
            "{} failed and will retry: {}", action.getClass().getSimpleName(), cause.getMessage());
      }
      return new Event.Failed(action, cause);
    }

    /** The result is an {@link Event}, unless that is {@link Event.Succeeded}. */
    private CompletableFuture<?> performAction(Action action) {
      return switch (action) {
        case Action.Register _ -> store.addRegistration(registration);
        case Action.DeleteObsoleteRegistrations _ ->
            store.deleteObsoleteRegistrations(registration);
        case Action.ReadLease _ -> store.readLease().thenApply(Event.LeaseRead::new);
        case Action.WriteLease(PlannerLease lease) -> store.writeLease(lease);
        case Action.ReadSavedAssignment _ ->
            store.readSavedAssignment().thenApply(Event.SavedAssignmentRead::new);
        case Action.SaveAssignment(SavedAssignment saved) -> store.saveAssignment(saved);
        case Action.SendReport(Registration peer, ReportMessage report, Assignment known) ->
            (peer.equals(registration)
                    ? CompletableFuture.supplyAsync(() -> answerReport(report), scheduler)
                    : transport.sendReport(peer, report, known))
                .thenApply(Event.PlanReceived::new);
        case Action.ProbeMember(Member peer) ->
            transport
                .sendProbe(Registration.of(peer), new StatusMessage(self, getState()))
                .thenApply(Event.ProbeAnswered::new);
        case Action.PingMember(Member peer) -> transport.sendPing(peer);
        case Action.SampleReader(boolean isLoading) ->
            dataPlane.takeSample(isLoading).thenApply(Event.ReaderSampled::new);
        case Action.ApplyRates(List<SegmentRate> rates) -> dataPlane.applyRates(rates);

        case Action.SetAssignment(LocalAssignment next) -> runNow(() -> setAssignment(next));
        case Action.StartPlanner start -> runNow(() -> startPlanner(start.assignment()));
        case Action.Stop _ -> runNow(() -> stopped.complete(null));
        case Action.SendPlan _ -> CompletableFuture.allOf();
      };
    }

    private static CompletableFuture<Void> runNow(Runnable task) {
      return CompletableFuture.runAsync(task, Runnable::run);
    }

    private void setAssignment(LocalAssignment next) {
      List<Member> previousMembers = getMembers();
      dataPlane.setAssignment(next);
      assignment = next;
      if (!getMembers().equals(previousMembers)) {
        LOGGER.info("The member list changed; reader count: {}", getMembers().size());
        transport.retainConnections(next.getAssignment());
      }
    }

    private void startPlanner(@Nullable Assignment current) {
      if (planner == null) {
        LOGGER.info("This reader is now the planner");
        var runner =
            new Runner<>(new PlannerStateMachine(settings, catalog, current), catalog, dataPlane);
        planner = runner;
        var _ = runner.stopped.thenRun(() -> planner = null);
        runner.runTick();
      }
    }
  }
}
