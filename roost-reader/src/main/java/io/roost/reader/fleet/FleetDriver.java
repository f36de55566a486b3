package io.roost.reader.fleet;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.Arguments;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.Topology;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Connects a reader to its {@link MemberStateMachine}, and admits the messages of its peers.
 * Thread-safe; no method blocks.
 */
public final class FleetDriver {
  private final Member self;
  private final FleetSettings settings;
  private final Scheduler scheduler;
  private final FleetTransport transport;
  private final FleetStore store;
  private final LocalAssignment emptyAssignment;
  private final PeerMessageHandler messageHandler;
  private final Set<Registration> verifiedSenders = ConcurrentHashMap.newKeySet();

  /** Null until {@link #start}, because the data plane is created with this driver. */
  private volatile @Nullable MemberStateMachine member;

  public FleetDriver(
      FleetSettings settings, Scheduler scheduler, FleetTransport transport, FleetStore store) {
    this.settings = settings;
    this.scheduler = scheduler;
    this.transport = transport;
    this.store = store;
    self = settings.self();
    messageHandler = new PeerMessageHandler(settings);
    // This epoch is older than any planner's.
    int epoch = PlannerStateMachine.getClockEpoch(scheduler) - (1 << 30);
    emptyAssignment = new LocalAssignment(Assignment.of(epoch, Assignment.EMPTY.serving()), self);
  }

  /** Starts to join. Call it once, when the reader accepts connections. */
  public void start(Catalog catalog, DataPlane dataPlane) {
    var environment = new Environment(settings, scheduler, transport, store, catalog, dataPlane);
    var started = new MemberStateMachine(environment, emptyAssignment);
    member = started;
    scheduler.execute(started::runTicks);
  }

  public Member getSelf() {
    return self;
  }

  /** Returns the one assignment of routing, fills, cache and disk. It starts without members. */
  public LocalAssignment getAssignment() {
    MemberStateMachine current = member;
    return current == null ? emptyAssignment : current.localAssignment;
  }

  /**
   * Returns whether the drain has ended. The reader then refuses peers and Java clients, whose
   * queries would keep a fleet that is shutting down from ever finishing its work.
   */
  public boolean hasLeft() {
    MemberStateMachine current = member;
    return current != null && current.stopped.isDone();
  }

  /** Returns the readers that callers use. */
  public List<Member> getMembers() {
    return getAssignment().getAssignment().serving().topology().getMembers();
  }

  /** Returns whether this reader has taken over its partitions and has not begun to drain. */
  public boolean isJoined() {
    return getState() == MemberState.ACTIVE;
  }

  public boolean isPlanner() {
    MemberStateMachine current = member;
    return current != null && current.planner != null;
  }

  /** Returns whether the fleet probes {@code segment} often enough to defer its version switch. */
  public boolean isHot(String segment) {
    MemberStateMachine current = member;
    return current != null && current.rates.isHot(segment);
  }

  /** Handles the payload of a peer message frame, and returns the payload of its reply. */
  public CompletableFuture<byte[]> handlePeerMessage(byte[] payload) {
    return messageHandler.handleMessage(this, payload);
  }

  public CompletableFuture<StatusMessage> handleProbe(StatusMessage probe) {
    return verifySender(probe.sender()).thenApply(_ -> new StatusMessage(self, getState()));
  }

  /** Fails unless this reader is the planner and has an assignment. */
  public CompletableFuture<PlanMessage> handleReport(ReportMessage report) {
    return verifySender(report.status().member())
        .thenApplyAsync(_ -> requireNonNull(member).answerReport(report), scheduler);
  }

  /**
   * Completes when other readers have loaded this reader's partitions and clients have moved. The
   * reader must keep serving until then, usually for seconds.
   */
  public CompletableFuture<?> drain() {
    MemberStateMachine current = requireNonNull(member);
    scheduler.execute(current::startDrain);
    return current
        .stopped
        .thenComposeAsync(
            _ -> {
              PlannerStateMachine planner = current.planner;
              return planner == null ? CompletableFuture.allOf() : planner.releaseLease();
            },
            scheduler)
        // If this fails, a planner deletes the registration when it has expired.
        .thenCompose(_ -> store.deleteRegistration(current.registration).handle((_, _) -> true));
  }

  private MemberState getState() {
    MemberStateMachine current = member;
    return current == null ? MemberState.JOINING : current.state;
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
          if (verifiedSenders.size() >= Topology.MAX_MEMBER_COUNT) {
            verifiedSenders.clear();
          }
          verifiedSenders.add(sender);
        });
  }
}
