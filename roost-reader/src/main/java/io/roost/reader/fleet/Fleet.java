package io.roost.reader.fleet;

import io.roost.cache.SegmentCache;
import io.roost.client.connection.ConnectionPool;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.AssignmentCodec;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.SegmentLoad;
import io.roost.protocol.placement.Topology;
import io.roost.query.version.VersionResolver;
import io.roost.reader.fleet.planner.MemberStatus;
import io.roost.reader.fleet.planner.Planner;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One reader's part in the fleet: it reports to the planner and follows its assignment.
 * Thread-safe; only {@link #drain} blocks.
 *
 * <p>A reader answers any request in any state. Without a planner, it keeps its last assignment.
 */
public final class Fleet implements AutoCloseable {
  public static final Duration REPORT_INTERVAL = Duration.ofMillis(400);

  private static final Logger LOGGER = LoggerFactory.getLogger(Fleet.class);

  /** A reader that no planner has admitted by then reports ready and serves as it is. */
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(25);

  /** Replaces {@link #JOIN_TIMEOUT} while no reader serves. */
  private static final Duration FLEET_START_TIMEOUT = Planner.START_TIMEOUT.plusSeconds(10);

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(18);

  /** A draining reader stops waiting for a planner that has been silent for this long. */
  private static final Duration PLANNER_TIMEOUT = Duration.ofSeconds(3);

  /** How long the planner or the clients get to notice a change of state. */
  private static final Duration NOTICE_DELAY = Duration.ofSeconds(1);

  /** A report in flight, the one that announces the drain, and one after the planner's tick. */
  private static final int DRAIN_REPORT_COUNT = 3;

  private static final int MAX_REPORTED_SEGMENT_COUNT = 3000;

  /**
   * Set in every incarnation, or readers of release b4ced8b issue cursors of an obsolete format.
   */
  private static final long INCARNATION_TOP_BIT = 1L << 63;

  private record Services(
      SegmentCache cache,
      VersionResolver resolver,
      Supplier<Map<List<String>, Integer>> drainForwardedCounts,
      Handover handover,
      MovedSegments movedSegments) {}

  private final Member self;
  private final long cacheBytes;
  private final ObjectStore store;
  private final MemberRegistry registry;
  private final PeerMessenger messenger;
  private final PlannerClient plannerClient;
  private final PeerMessageHandler messageHandler;
  private final AtomicLong planCount = new AtomicLong();
  private final PeriodicTasks tasks = new PeriodicTasks();
  private final Set<Long> unreachableIncarnations = ConcurrentHashMap.newKeySet();

  /** Null until {@link #start}, because the services are created with this fleet. */
  private volatile @Nullable Services services;

  private volatile MemberState state = MemberState.JOINING;
  private volatile LocalAssignment assignment;
  private volatile LocalAssignment fillAssignment;
  private volatile @Nullable PlanMessage lastPlan;
  private volatile long lastPlanNanos = System.nanoTime();

  // Confined to the reporting thread.
  private boolean hasFleetAssignment;
  private long joinStartNanos = System.nanoTime();

  /**
   * Creates a fleet of one. The caller closes {@code store} and {@code pool}.
   *
   * @param identity an id that survives restarts, the advertised address and the zone
   */
  public Fleet(Member identity, long cacheBytes, ObjectStore store, ConnectionPool pool) {
    long incarnation = new SecureRandom().nextLong() | INCARNATION_TOP_BIT;
    self = new Member(identity.id(), identity.address(), incarnation, identity.zone());
    this.cacheBytes = cacheBytes;
    this.store = store;
    // The epoch is older than any planner's, so that clients keep the assignment that they have.
    assignment =
        new LocalAssignment(
            Assignment.of(
                PlannerService.getClockEpoch() - (1 << 30),
                Assignment.createDefault(List.of(self), cacheBytes).serving()),
            self);
    fillAssignment = assignment;
    registry = new MemberRegistry(store, Registration.of(self), System::nanoTime);
    messenger = new PeerMessenger(pool, this::getStatus);
    var lease = new PlannerLease(store, Registration.of(self), System::currentTimeMillis);
    plannerClient = new PlannerClient(registry, lease, messenger, () -> createPlanner(lease));
    messageHandler = new PeerMessageHandler(registry, this::getStatus, plannerClient::getService);
  }

  /** Starts to join in the background. Call it once, when the reader accepts connections. */
  public void start(
      SegmentCache cache,
      VersionResolver resolver,
      Supplier<Map<List<String>, Integer>> drainForwardedCounts) {
    var handover = new Handover(self, store, cache, resolver::findLatestVersion);
    var started =
        new Services(
            cache, resolver, drainForwardedCounts, handover, new MovedSegments(System::nanoTime));
    services = started;
    tasks.start("roost-registration", REPORT_INTERVAL.multipliedBy(5), registry::renewIfDue);
    tasks.start("roost-report", REPORT_INTERVAL, () -> runReport(started));
    tasks.start("roost-handover", REPORT_INTERVAL, handover::applySavedRates);
  }

  public Member getSelf() {
    return self;
  }

  public LocalAssignment getAssignment() {
    return assignment;
  }

  /** Returns the assignment that the cache loads by, which may have no serving members. */
  public LocalAssignment getFillAssignment() {
    return fillAssignment;
  }

  /** Returns the readers that callers use. The list is never empty. */
  public List<Member> getMembers() {
    return assignment.getAssignment().serving().topology().getMembers();
  }

  /** Returns whether this reader has taken over its partitions and has not begun to drain. */
  public boolean isJoined() {
    return state == MemberState.ACTIVE;
  }

  public boolean isPlanner() {
    return plannerClient.getService() != null;
  }

  /** Returns whether the fleet probes {@code segment} often enough to defer its version switch. */
  public boolean isHot(String segment) {
    Services started = services;
    return started != null && started.handover().isHot(segment);
  }

  /** Handles the payload of a peer message frame, and returns the payload of its reply. */
  public CompletableFuture<byte[]> handlePeerMessage(byte[] payload) {
    return messageHandler.handleMessage(payload);
  }

  /**
   * Waits while other readers load this reader's partitions, leaves the fleet and waits for clients
   * to move. The reader must keep serving until this returns, usually within seconds.
   */
  public void drain() throws InterruptedException {
    advanceState(MemberState.DRAINING);
    if (!getMembers().equals(List.of(self))) {
      long startNanos = System.nanoTime();
      long minPlanCount = planCount.get() + DRAIN_REPORT_COUNT;
      Thread.sleep(NOTICE_DELAY.plus(REPORT_INTERVAL));
      while ((planCount.get() < minPlanCount || isHandoverPending())
          && System.nanoTime() - startNanos < DRAIN_TIMEOUT.toNanos()
          && System.nanoTime() - lastPlanNanos < PLANNER_TIMEOUT.toNanos()) {
        Thread.sleep(REPORT_INTERVAL.dividedBy(4));
      }
      advanceState(MemberState.LEFT);
      Thread.sleep(NOTICE_DELAY);
    }
    tasks.close();
    plannerClient.resign();
    registry.deregister();
  }

  /** Stops the background work. Without {@link #drain}, peers see this as a crash. */
  @Override
  public void close() {
    advanceState(MemberState.LEFT);
    tasks.close();
    plannerClient.close();
  }

  private boolean isHandoverPending() {
    LocalAssignment current = assignment;
    return current.getServingIndex() != Topology.NO_MEMBER
        && current.getAssignment().target().topology().findMemberIndex(self) == Topology.NO_MEMBER;
  }

  private synchronized void advanceState(MemberState newState) {
    state = state.selectLater(newState);
  }

  private StatusMessage getStatus() {
    return new StatusMessage(self, state);
  }

  private PlannerService createPlanner(PlannerLease lease) {
    return new PlannerService(
        assignment.getAssignment(),
        hasFleetAssignment,
        messenger,
        store,
        lease,
        registry,
        Objects.requireNonNull(services).resolver());
  }

  private void runReport(Services started) {
    if (lastPlan == null && !started.resolver().isReady()) {
      joinStartNanos = System.nanoTime();
      return;
    }
    PlanMessage previous = lastPlan;
    Duration timeout =
        previous != null && previous.isFleetStarting() ? FLEET_START_TIMEOUT : JOIN_TIMEOUT;
    if (System.nanoTime() - joinStartNanos > timeout.toNanos()) {
      advanceState(MemberState.ACTIVE);
    }
    try {
      PlanMessage plan = plannerClient.sendReport(createReport(started), getPlannedAssignment());
      if (plan != null) {
        acceptPlan(started, plan);
      }
    } catch (StoreException failure) {
      if (!failure.isTransient()) {
        // Without permission for the lease, the reader serves alone.
        advanceState(MemberState.ACTIVE);
      }
      throw new RoostException(
          ErrorCode.STORE_UNAVAILABLE, "cannot find the planner: " + failure.getMessage(), failure);
    }
  }

  private ReportMessage createReport(Services started) {
    List<Long> unreachable = List.copyOf(unreachableIncarnations);
    unreachable.forEach(unreachableIncarnations::remove);
    List<SegmentLoad> segments = started.cache().drainLoad().join();
    if (segments.size() > MAX_REPORTED_SEGMENT_COUNT) {
      segments =
          segments.stream()
              .sorted(Comparator.comparingInt(SegmentLoad::probeCount).reversed())
              .limit(MAX_REPORTED_SEGMENT_COUNT)
              .toList();
    }
    PlanMessage previous = lastPlan;
    return new ReportMessage(
        new MemberStatus(
            self,
            state.compareTo(MemberState.DRAINING) >= 0,
            !started.resolver().isReady(),
            cacheBytes,
            started.handover().pollWarmTopologyId(),
            unreachable),
        new LoadReport(segments, started.drainForwardedCounts().get()),
        AssignmentCodec.getTopologyIds(getPlannedAssignment()),
        previous == null ? 0 : previous.changeId());
  }

  /** Returns the planner's last assignment, which has no serving members while a fleet restarts. */
  private Assignment getPlannedAssignment() {
    PlanMessage plan = lastPlan;
    return plan == null ? Assignment.EMPTY : plan.assignment();
  }

  private void serveAssignment(LocalAssignment next) {
    List<Member> previousMembers = getMembers();
    assignment = next;
    hasFleetAssignment = true;
    if (!getMembers().equals(previousMembers)) {
      LOGGER.info("The member list changed; reader count: {}", getMembers().size());
      messenger.retainConnections(next.getAssignment());
    }
  }

  private void acceptPlan(Services started, PlanMessage plan) {
    Assignment next = plan.assignment();
    if (!next.equals(getPlannedAssignment())) {
      var local = new LocalAssignment(next, self);
      started.cache().setAssignment(local);
      if (next.serving().topology().getMemberCount() > 0) {
        serveAssignment(local);
      }
    }
    fillAssignment =
        new LocalAssignment(next, self, started.movedSegments().recordPlacement(next.target()));
    started.handover().acceptPlan(plan);
    if (state == MemberState.JOINING
        && next.serving().topology().findMemberIndex(self) != Topology.NO_MEMBER
        && !started.handover().isLoadingFirstShare()) {
      advanceState(MemberState.ACTIVE);
    }
    lastPlan = plan;
    planCount.incrementAndGet();
    lastPlanNanos = System.nanoTime();
    for (Member suspect : plan.suspects()) {
      var _ =
          messenger
              .sendPing(suspect)
              .exceptionally(_ -> unreachableIncarnations.add(suspect.incarnation()));
    }
  }
}
