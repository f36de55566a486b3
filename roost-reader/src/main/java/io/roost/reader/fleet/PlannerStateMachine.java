package io.roost.reader.fleet;

import static io.roost.reader.fleet.planner.FleetTimeouts.MESSAGE_TIMEOUT_TICKS;
import static io.roost.reader.fleet.planner.FleetTimeouts.REPORT_TICKS;
import static io.roost.reader.fleet.planner.FleetTimeouts.TICK;
import static io.roost.reader.fleet.planner.FleetTimeouts.TICKS_PER_SECOND;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.RangeLoad;
import io.roost.protocol.placement.SegmentRate;
import io.roost.reader.fleet.planner.CatalogProfile;
import io.roost.reader.fleet.planner.Planner;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of the reader that holds the lease. It restores the saved assignment, answers reports,
 * probes silent members and saves the assignment. {@link Planner} decides what that contains.
 */
final class PlannerStateMachine extends StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlannerStateMachine.class);

  /** Also the time between takeovers among readers that cannot reach each other at all. */
  private static final int ISOLATION_TIMEOUT_TICKS = 5 * MESSAGE_TIMEOUT_TICKS;

  private static final int MAX_CHANGE_COUNT = 2048;
  private static final int MAX_SUSPECTS_PER_REPLY = 4;

  // A scan of the catalog takes this many versions a tick, and a hundredth of the ticks.
  private static final int SCANNED_VERSIONS_PER_TICK = 20_000;
  private static final int SCAN_PAUSE_FACTOR = 100;

  private final FleetStore store;
  private final SplittableRandom random;

  /** Is read beside the saved assignment, and only by a reader that has just started. */
  private final CompletableFuture<Predicate<Registration>> registrations;

  private final List<SegmentRate> changes = new ArrayList<>();
  private final Set<Member> probedMembers = new HashSet<>();

  /** In a reader that has just started, null until the saved members have been probed. */
  private @Nullable Planner planner;

  /** The planner that records reports, which it does before it can answer them. */
  private @Nullable Planner recordingPlanner;

  private CompletableFuture<?> lastSave = CompletableFuture.allOf();
  private CompletableFuture<?> lastLeaseUpdate = CompletableFuture.allOf();
  private Assignment savedAssignment = Assignment.EMPTY;
  private boolean isStopping;
  private long saveTick;
  private long lastPeerReportTick;
  private long lastLeaseReadTick;

  /** How long this reader has been absent from its own plans after a failure. */
  private int removedTicks;

  private boolean hasRefusedRenewal;
  private long changeId;
  private long saveId;

  /** Whether the rates have changed since the last save that succeeded. */
  private boolean hasNewRates;

  private Iterator<SegmentVersion> unscannedVersions = Collections.emptyIterator();
  private @Nullable CatalogProfile partialProfile;
  private long nextScanTick;
  private DoubleSummaryStatistics logReadLimits = new DoubleSummaryStatistics();
  private float meanReadLimit = Float.POSITIVE_INFINITY;

  /** {@code assignment} is the reader's, or null if it has just started. */
  PlannerStateMachine(Environment environment, @Nullable Assignment assignment) {
    super(environment);
    store = environment.store();
    random = new SplittableRandom(self.incarnation() + scheduler.getNanos());
    changeId = random.nextLong();
    saveId = random.nextLong();
    registrations = assignment == null ? store.readRegistrations() : new CompletableFuture<>();
    if (assignment != null) {
      Planner created = createPlanner(assignment, /* isSaved= */ false);
      created.restoreSilence(
          member -> environment.transport().getUnresponsiveNanos(member) / TICK.toNanos());
      recordingPlanner = created;
      planner = created;
    }
  }

  /** Returns an epoch that is newer than those of earlier planners, which add one per tick. */
  static int getClockEpoch(Scheduler scheduler) {
    return (int) (scheduler.getWallMillis() / TICK.toMillis());
  }

  @Override
  void runTick() {
    if (isStopping) {
      return;
    }
    if (tickCount % REPORT_TICKS == 0) {
      startTask("renew the lease", () -> lastLeaseUpdate = updateLease());
    }
    if (tickCount % (2 * MESSAGE_TIMEOUT_TICKS) == 0) {
      startTask("delete registrations", () -> store.deleteObsoleteRegistrations(registration));
    }
    Planner current = planner;
    if (current == null || !current.hasRates()) {
      startTask(
          "read the saved assignment",
          () -> store.readSavedAssignment().thenComposeAsync(this::restorePlanner, scheduler));
    }
    if (current == null) {
      return;
    }
    removedTicks = current.isRemoved(self) ? removedTicks + 1 : 0;
    // Without the store it can neither admit a reader nor see a successor. The members have the
    // plan without this reader by now.
    if (Math.min(removedTicks, tickCount - lastLeaseReadTick) >= MESSAGE_TIMEOUT_TICKS) {
      LOGGER.warn("This reader stops planning, because it cannot reach the store");
      stopped.complete(null);
      return;
    }
    continueScan(current);
    updatePlan(current);
    if (tickCount % REPORT_TICKS == 0) {
      var _ = probeMembers(current, current.listSilentMembers().stream());
      meanReadLimit =
          logReadLimits.getCount() < 2
              ? Float.POSITIVE_INFINITY
              : (float) Math.exp(logReadLimits.getAverage());
      logReadLimits = new DoubleSummaryStatistics();
    }
    if (tickCount - saveTick >= TICKS_PER_SECOND
        && current.isSaveDue(savedAssignment, (int) (tickCount - saveTick))) {
      startTask("save the assignment", () -> lastSave = saveAssignment());
    }
  }

  /** Returns null until the planner has an assignment. */
  @Nullable PlanMessage answerReport(ReportMessage report) {
    if (!report.status().member().equals(self)) {
      lastPeerReportTick = tickCount;
    }
    if (recordingPlanner != null) {
      recordingPlanner.recordReport(report.status(), report.load());
      recordingPlanner.recordLoadingSegments(report.status().member(), report.loadingSegments());
    }
    if (planner == null) {
      return null;
    }
    if (report.readLimit() >= 1 && Float.isFinite(report.readLimit())) {
      logReadLimits.accept(Math.log(report.readLimit()));
    }
    long newCount = changeId - report.changeId();
    int firstIndex =
        newCount < 0 || newCount > changes.size() ? 0 : changes.size() - (int) newCount;
    List<Member> suspects = new ArrayList<>(planner.listSuspects());
    Collections.shuffle(suspects, random);
    return new PlanMessage(
        planner.getAssignment(),
        saveId,
        changeId,
        List.copyOf(changes.subList(firstIndex, changes.size())),
        suspects.stream().limit(MAX_SUSPECTS_PER_REPLY).toList(),
        planner.listColdIncarnations(),
        meanReadLimit);
  }

  /**
   * Tries to save the rates, and lets another reader take the lease at once. After a failure the
   * lease expires.
   */
  CompletableFuture<Void> releaseLease() {
    isStopping = true;
    var _ =
        CompletableFuture.allOf(lastSave, lastLeaseUpdate)
            .handle((_, _) -> true)
            .thenComposeAsync(_ -> saveAssignment(), scheduler)
            .handle((_, _) -> true)
            .thenCompose(_ -> store.readLease())
            .thenCompose(lease ->
                isHeldByOther(lease)
                    ? CompletableFuture.allOf()
                    : store.writeLease(lease.createRelease(registration)))
            .whenCompleteAsync((_, _) -> stopped.complete(null), scheduler);
    return stopped;
  }

  private CompletableFuture<?> updateLease() {
    return store
        .readLease()
        .thenComposeAsync(
            lease -> {
              lastLeaseReadTick = tickCount;
              PlannerLease update = lease.findUpdate(registration, null, scheduler.getWallMillis());
              if (isHeldByOther(lease)) {
                stopped.complete(null);
              } else if (update != null && (lease.holder() == null || isReachable())) {
                return store.writeLease(update);
              } else if (update != null && !hasRefusedRenewal) {
                hasRefusedRenewal = true;
                LOGGER.warn(
                    "Letting the planner's lease expire, because other readers cannot reach {}",
                    self.address());
              }
              return CompletableFuture.allOf();
            },
            scheduler);
  }

  /**
   * Returns whether the reader that requests a renewal is the one at fault. That reader may be no
   * member yet, so a planner needs a report from some other reader as well as a majority.
   *
   * <p>An overload delays each member's reports, but some keep arriving. So the majority has {@link
   * #ISOLATION_TIMEOUT_TICKS} to report unless no report has arrived for the message timeout.
   */
  private boolean isReachable() {
    long idleTicks = tickCount - lastPeerReportTick;
    int reportTimeoutTicks =
        idleTicks < MESSAGE_TIMEOUT_TICKS ? ISOLATION_TIMEOUT_TICKS : MESSAGE_TIMEOUT_TICKS;
    return (planner == null || planner.hasMajority(reportTimeoutTicks))
        && idleTicks < ISOLATION_TIMEOUT_TICKS;
  }

  private boolean isHeldByOther(PlannerLease lease) {
    return lease.holder() != null && !registration.equals(lease.holder());
  }

  private void continueScan(Planner current) {
    if (partialProfile == null) {
      if (tickCount < nextScanTick) {
        return;
      }
      partialProfile = new CatalogProfile();
      unscannedVersions = environment.catalog().streamVersions().iterator();
      nextScanTick = tickCount;
    }
    nextScanTick += SCAN_PAUSE_FACTOR;
    for (int i = 0; i < SCANNED_VERSIONS_PER_TICK && unscannedVersions.hasNext(); i++) {
      partialProfile.addObject(unscannedVersions.next().object());
    }
    if (!unscannedVersions.hasNext()) {
      if (environment.catalog().isFresh()) {
        current.setCatalogProfile(partialProfile);
      }
      partialProfile = null;
    }
  }

  private void updatePlan(Planner current) {
    List<SegmentRate> newChanges = current.runTick(scheduler.getNanos());
    // The highest rates come last, so they remain if there are too many changes.
    newChanges.stream()
        .sorted(Comparator.comparingDouble(SegmentRate::probeRate))
        .forEach(changes::add);
    changeId += newChanges.size();
    changes.subList(0, Math.max(0, changes.size() - MAX_CHANGE_COUNT)).clear();
  }

  /** Asks for the members' states, which only members of the same store reveal. Never fails. */
  private CompletableFuture<Void> probeMembers(Planner current, Stream<Member> members) {
    var probe = new StatusMessage(self, MemberState.ACTIVE);
    return CompletableFuture.allOf(
        members
            .filter(member -> !member.address().equals(self.address()) && probedMembers.add(member))
            .map(member ->
                environment
                    .transport()
                    .sendProbe(Registration.of(member), probe)
                    .handleAsync(
                        (reply, failure) -> {
                          if (failure == null && reply.state() != MemberState.JOINING) {
                            current.recordProbeReply(member, reply.state() != MemberState.ACTIVE);
                          }
                          return probedMembers.remove(member);
                        },
                        scheduler))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> saveAssignment() {
    if (planner == null || !planner.hasRates() || stopped.isDone()) {
      return CompletableFuture.allOf();
    }
    saveTick = tickCount;
    savedAssignment = Assignment.EMPTY;
    Assignment assignment = planner.getAssignmentToSave();
    hasNewRates |= planner.hasUnsavedRates();
    Function<Stream<String>, List<SegmentRate>> rates = planner.startSave();
    KeyDistribution keyWeights = planner.getKeyWeights();
    RangeLoad rangeLoad = planner.getRangeLoad();
    return store
        .saveAssignment(() ->
            SavedAssignment.of(
                assignment,
                rates.apply(environment.catalog().streamVersions().map(SegmentVersion::segment)),
                keyWeights,
                rangeLoad))
        .thenRunAsync(
            () -> {
              savedAssignment = assignment;
              // Every reader downloads and applies all rates when this id changes.
              saveId += hasNewRates ? 1 : 0;
              hasNewRates = false;
            },
            scheduler);
  }

  /** The member list waits neither for the rates nor, in a running reader, for {@code saved}. */
  private CompletableFuture<?> restorePlanner(Optional<SavedAssignment> saved) {
    FleetSettings settings = environment.settings();
    Placement alone = Assignment.createDefault(List.of(self), settings.cacheBytes()).serving();
    Assignment base =
        saved
            .map(SavedAssignment::assignment)
            .orElse(Assignment.of(getClockEpoch(scheduler), alone));
    Planner current = planner != null ? planner : createPlanner(base, saved.isPresent());
    saved.ifPresent(found -> current.restoreDistributions(found.keyWeights(), found.rangeLoad()));
    return CompletableFuture.allOf(
        planner != null ? CompletableFuture.allOf() : startPlanner(current, saved.isPresent()),
        store
            .restoreRates(saved, settings.rateHeapBytes())
            .thenAcceptAsync(current::restoreRates, scheduler));
  }

  private Planner createPlanner(Assignment base, boolean isSaved) {
    int clockEpoch = getClockEpoch(scheduler);
    int epoch = clockEpoch - base.epoch() > 0 ? clockEpoch : base.epoch() + 1;
    return new Planner(
        new Assignment(epoch, base.serving(), base.target(), base.standbyShare()),
        isSaved,
        environment.catalog()::findLatestVersion,
        environment.settings().copyShare());
  }

  private CompletableFuture<Void> startPlanner(Planner created, boolean isSaved) {
    Assignment base = created.getAssignment();
    recordingPlanner = created;
    Stream<Member> savedMembers =
        Stream.of(base.serving(), base.target())
            .flatMap(placement -> placement.topology().getMembers().stream());
    // A probe of an address that no machine has any more takes the whole message timeout.
    return registrations
        .thenComposeAsync(
            isRegistered ->
                probeMembers(
                    created,
                    savedMembers.filter(
                        member -> isSaved && isRegistered.test(Registration.of(member)))),
            scheduler)
        .thenRunAsync(
            () -> {
              if (isSaved) {
                created.finishRestore();
                updatePlan(created);
              }
              planner = created;
            },
            scheduler);
  }
}
