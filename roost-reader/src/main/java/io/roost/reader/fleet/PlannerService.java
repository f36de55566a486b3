package io.roost.reader.fleet;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.SegmentRate;
import io.roost.query.version.VersionResolver;
import io.roost.reader.fleet.planner.AssignmentPlanner;
import io.roost.reader.fleet.planner.Planner;
import io.roost.storage.SegmentVersion;
import io.roost.storage.VirtualThreads;
import io.roost.storage.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Runs the {@link Planner} on the reader that holds the lease. Thread-safe. */
final class PlannerService implements AutoCloseable {
  private static final Duration TICK = Duration.ofSeconds(1).dividedBy(Planner.TICKS_PER_SECOND);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(300);
  private static final Duration LISTING_INTERVAL = Duration.ofSeconds(4);
  private static final int MAX_CHANGE_COUNT = 2048;
  private static final int MAX_SUSPECTS_PER_REPLY = 4;

  /** The rates may take one part in this many of the heap. */
  private static final int HEAP_DIVISOR = 10;

  private final PeerMessenger messenger;
  private final ObjectStore store;
  private final VersionResolver resolver;
  private final PlannerLease lease;
  private final MemberRegistry registry;
  private final PeriodicTasks tasks = new PeriodicTasks();
  private final Set<Registration> probedPeers = ConcurrentHashMap.newKeySet();
  private volatile boolean isReplaced;

  // Guarded by the monitor.
  private final Planner planner;
  private final List<SegmentRate> changes = new ArrayList<>();
  private long changeId = ThreadLocalRandom.current().nextLong();
  private long saveId = ThreadLocalRandom.current().nextLong();
  private Assignment savedAssignment = Assignment.EMPTY;
  private int ticksSinceSave;

  /**
   * Reads the saved rates and starts to plan. It blocks, and fails if the store does.
   *
   * @param hasJoined whether {@code current} is the fleet's assignment, and not a starting reader's
   */
  PlannerService(
      Assignment current,
      boolean hasJoined,
      PeerMessenger messenger,
      ObjectStore store,
      PlannerLease lease,
      MemberRegistry registry,
      VersionResolver resolver) {
    this.resolver = resolver;
    this.messenger = messenger;
    this.store = store;
    this.lease = lease;
    this.registry = registry;
    List<SegmentRate> rates = new ArrayList<>();
    Optional<Assignment> saved = SavedAssignment.read(store, rates::addAll).filter(_ -> !hasJoined);
    Assignment base = saved.orElse(current);
    int epoch = getClockEpoch() - base.epoch() > 0 ? getClockEpoch() : base.epoch() + 1;
    planner =
        new Planner(
            new Assignment(epoch, base.serving(), base.target(), base.standbyShare()),
            saved.isPresent(),
            resolver::findLatestVersion,
            AssignmentPlanner.DEFAULT_COPY_SHARE,
            Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
    rates.forEach(planner::restoreRate);
    tasks.start("roost-planner", TICK, this::runTick);
    tasks.start("roost-planner-lease", PlannerLease.POLL_INTERVAL, this::renewLease);
    tasks.start("roost-planner-probe", PROBE_INTERVAL, this::probeSilentMembers);
    tasks.start("roost-planner-list", LISTING_INTERVAL, registry::deleteObsoleteRegistrations);
    tasks.start("roost-planner-save", Duration.ofSeconds(1), this::saveAssignmentIfDue);
  }

  /** Returns an epoch that is newer than those of earlier planners, which add one per tick. */
  static int getClockEpoch() {
    return (int) (System.currentTimeMillis() / TICK.toMillis());
  }

  /** Returns whether another reader has taken the lease. */
  boolean isReplaced() {
    return isReplaced;
  }

  synchronized PlanMessage handleReport(ReportMessage report) {
    planner.recordReport(report.status(), report.load());
    long newCount = changeId - report.changeId();
    int firstIndex =
        newCount < 0 || newCount > changes.size() ? 0 : changes.size() - (int) newCount;
    List<Member> suspects = new ArrayList<>(planner.listSuspects());
    Collections.shuffle(suspects);
    return new PlanMessage(
        planner.getAssignment(),
        saveId,
        changeId,
        List.copyOf(changes.subList(firstIndex, changes.size())),
        suspects.stream().limit(MAX_SUSPECTS_PER_REPLY).toList());
  }

  @Override
  public void close() {
    tasks.close();
  }

  private synchronized void runTick() {
    ticksSinceSave++;
    List<SegmentRate> newChanges = planner.runTick(System.nanoTime());
    // The highest rates come last, so they remain if there are too many changes.
    newChanges.stream()
        .sorted(Comparator.comparingDouble(SegmentRate::probeRate))
        .forEach(changes::add);
    changeId += newChanges.size();
    changes.subList(0, Math.max(0, changes.size() - MAX_CHANGE_COUNT)).clear();
  }

  /** A planner that reaches few members lets its lease expire, so that they can replace it. */
  private void renewLease() {
    boolean hasMajority;
    synchronized (this) {
      hasMajority = planner.hasMajority();
    }
    if (lease
        .findPlanner(hasMajority, null)
        .filter(holder -> !registry.isSelf(holder))
        .isPresent()) {
      isReplaced = true;
    }
  }

  private void saveAssignmentIfDue() {
    if (isSaveDue()) {
      saveAssignment();
    }
  }

  private synchronized boolean isSaveDue() {
    return planner.isSaveDue(savedAssignment, ticksSinceSave);
  }

  /** Writes the assignment and the rates. It blocks, and fails if the store does. */
  void saveAssignment() {
    Assignment assignment;
    List<SegmentRate> rates;
    synchronized (this) {
      assignment = planner.getAssignment();
      ticksSinceSave = 0;
      savedAssignment = Assignment.EMPTY;
      rates = planner.startSave(streamCatalog());
    }
    SavedAssignment.write(store, assignment, rates);
    synchronized (this) {
      savedAssignment = assignment;
      saveId++;
    }
  }

  private Stream<String> streamCatalog() {
    return Stream.iterate(
            listCatalogPage(""), page -> !page.isEmpty(), page -> listCatalogPage(page.getLast()))
        .flatMap(List::stream);
  }

  private List<String> listCatalogPage(String startAfter) {
    return resolver.isReady()
        ? resolver.listLatestVersions(startAfter).stream().map(SegmentVersion::segment).toList()
        : List.of();
  }

  private void probeSilentMembers() {
    List<Member> members;
    synchronized (this) {
      members = planner.listSilentMembers();
    }
    members.stream().map(Registration::of).forEach(this::probePeer);
  }

  private void probePeer(Registration peer) {
    if (!registry.isSelf(peer) && probedPeers.add(peer)) {
      var _ =
          messenger
              .exchangeStatus(peer)
              .thenAcceptAsync(this::recordProbeReply, VirtualThreads::startThread)
              .handle((_, _) -> probedPeers.remove(peer));
    }
  }

  private synchronized void recordProbeReply(StatusMessage reply) {
    if (reply.state() != MemberState.JOINING) {
      planner.recordProbeReply(reply.sender(), reply.state() != MemberState.ACTIVE);
    }
  }
}
