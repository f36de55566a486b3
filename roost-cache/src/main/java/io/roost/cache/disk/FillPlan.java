package io.roost.cache.disk;

import io.roost.cache.disk.Candidates.Candidate;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.placement.Placement;
import io.roost.storage.SegmentVersion;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what to load and what to remove. It follows new versions as they come, and a sweep over
 * the catalog repairs everything else. After a change of topology, a sweep ranks only the segments
 * whose roles may have changed. Confined to the filler's thread.
 */
final class FillPlan {
  /** Readers may serve a replaced version for 2 s. */
  static final Duration RETIREMENT_DELAY = Duration.ofSeconds(3);

  /** A reader that has left usually returns within this time, and gets its slots back. */
  static final Duration RESTART_DURATION = Duration.ofSeconds(60);

  private enum SweepKind {
    PERIODIC,
    REQUESTED,
    CHANGED_ROLES
  }

  private record Retirement(ObjectId id, String segment, long deadlineNanos) {}

  final DiskSpace space;
  private final BlockStore store;
  private final DiskIndex index;
  private final FillEnvironment environment;
  private final RateTable rates;
  private final LongSupplier nanoClock;
  private final SweepSchedule schedule;
  private final Queue<Retirement> retirements = new ArrayDeque<>();

  /** With 128 reads of 50 ms, a reader loads 2,560 small objects a second. */
  private final FillQueue smallObjects = new FillQueue(128, 4 << 20);

  /** The two queues' bytes are a third of the smallest pool of fetch buffers. */
  private final FillQueue largeObjects = new FillQueue(24, 5 << 20);

  private final List<FillQueue> queues = List.of(smallObjects, largeObjects);

  /** The last segment of the sweep in progress, or null if there is none. */
  private @Nullable String sweptSegment;

  private Placement placement = Assignment.EMPTY.target();
  private @Nullable RangeRoles roles;
  private SweepKind sweepKind = SweepKind.REQUESTED;

  /**
   * The keys whose roles have changed since the last sweep began, or null if the topology has not.
   */
  private @Nullable BitSet changedKeys;

  /** The {@link #changedKeys} of the sweep in progress. */
  private BitSet sweptKeys = new BitSet();

  private boolean hasRanks;

  /** The target topology at the start of the last sweep. */
  private long sweptTopologyId;

  /** The last topology whose replicas were all loaded or did not fit, or empty before the first. */
  private volatile OptionalLong filledTopologyId = OptionalLong.empty();

  /** Standby copies without checks load from this time on. */
  private long standbyStartNanos;

  /** At the start of the last sweep. */
  private boolean wasSpaceScarce;

  private boolean isCatalogAvailable = true;

  FillPlan(
      BlockStore store,
      FillEnvironment environment,
      RateTable rates,
      long indexBytes,
      LongSupplier nanoClock) {
    this.environment = environment;
    this.rates = rates;
    this.nanoClock = nanoClock;
    this.store = store;
    index = store.index;
    space = new DiskSpace(store);
    standbyStartNanos = nanoClock.getAsLong();
    schedule = new SweepSchedule(standbyStartNanos, indexBytes);
  }

  /** Returns the number of candidates, and one more while a sweep is requested or running. */
  int countBacklog() {
    boolean isSweepPending = sweptSegment != null || changedKeys != null || schedule.isRequested();
    return queues.stream().mapToInt(FillQueue::getCandidateCount).sum()
        + (isSweepPending && isCatalogAvailable ? 1 : 0);
  }

  FillQueue getQueue(VersionShare share) {
    return share.isSmall() ? smallObjects : largeObjects;
  }

  /**
   * Returns the best queue that may start a read. What ranks below all replicas waits for them, and
   * loads strictly by rank, since it could otherwise be evicted by what loads later.
   */
  @Nullable FillQueue selectQueue() {
    int smallRank = smallObjects.getBestRank();
    int largeRank = largeObjects.getBestRank();
    int minRank =
        nanoClock.getAsLong() - standbyStartNanos < 0
            ? VersionShare.MIN_REPLICA_RANK
            : Math.clamp(Math.max(smallRank, largeRank), 1, VersionShare.MIN_REPLICA_RANK);
    boolean isLargeReady = largeRank >= minRank && largeObjects.canStartRead();
    if (smallRank >= (isLargeReady ? largeRank : minRank) && smallObjects.canStartRead()) {
      return smallObjects;
    }
    return isLargeReady ? largeObjects : null;
  }

  /** Forgets what ranks below data that did not fit. */
  void rejectRank(int rank) {
    queues.forEach(queue -> queue.rejectRank(rank));
  }

  /** Returns whether a sweep has ranked what is on disk, without which nothing may be evicted. */
  boolean hasRanks() {
    return hasRanks;
  }

  /** Returns false during the first fill of an empty disk. Thread-safe. */
  boolean lacksReplicas(long topologyId) {
    return filledTopologyId.orElse(topologyId) != topologyId;
  }

  void requestSweep() {
    schedule.requestSweep();
  }

  /** Call it when another index was loaded. */
  void resetRanks() {
    hasRanks = false;
    filledTopologyId = index.getObjectCount() == 0 ? OptionalLong.empty() : OptionalLong.of(0);
    sweptSegment = null;
    schedule.requestSweep();
  }

  /** Does a short part of the periodic work, and returns whether more is waiting. */
  boolean updatePlan() {
    removeRetiredObjects();
    LocalAssignment assignment = environment.assignment().get();
    // Before its admission, everything would count as another reader's.
    if (!assignment.isMember()) {
      return false;
    }
    followPlacement(assignment);

    if (queues.stream().anyMatch(FillQueue::needsSweep)
        || (store.isSpaceScarce() && !wasSpaceScarce)) {
      schedule.requestSweep();
    }
    if (hasRanks
        && sweptSegment == null
        && !smallObjects.hasRank(VersionShare.MIN_REPLICA_RANK)
        && !largeObjects.hasRank(VersionShare.MIN_REPLICA_RANK)) {
      filledTopologyId = OptionalLong.of(sweptTopologyId);
    }
    long startNanos = nanoClock.getAsLong();
    if (sweptSegment == null || (changedKeys != null && sweepKind == SweepKind.PERIODIC)) {
      startDueSweep(startNanos);
    }
    // Nothing loads before the first sweep, and no check waits for a reader that has just started.
    if (sweptSegment == null || (hasRanks && !schedule.isStepDue(startNanos))) {
      return false;
    }
    isCatalogAvailable = continueSweep(sweptSegment);
    if (sweepKind != SweepKind.CHANGED_ROLES) {
      schedule.recordStep(startNanos, nanoClock.getAsLong());
    }
    return sweptSegment != null && isCatalogAvailable;
  }

  private void startDueSweep(long nowNanos) {
    boolean isRequested = schedule.isRequested();
    if ((changedKeys == null || isRequested) && schedule.tryStartSweep(nowNanos)) {
      sweepKind = isRequested ? SweepKind.REQUESTED : SweepKind.PERIODIC;
      queues.forEach(FillQueue::startSweep);
      wasSpaceScarce = store.isSpaceScarce();
      index.sweepNumber++;
      rates.decayRates();
    } else if (changedKeys != null && hasRanks) {
      sweepKind = SweepKind.CHANGED_ROLES;
      sweptKeys = changedKeys;
    } else {
      return;
    }
    sweptSegment = "";
    changedKeys = null;
    sweptTopologyId = placement.topology().getId();
  }

  /** Rules change often and concern few segments, so they need no sweep. */
  @SuppressWarnings("ReferenceEquality") // Comparing equal rules at each step would be slow.
  private void followPlacement(LocalAssignment assignment) {
    Placement previous = placement;
    Placement target = assignment.getAssignment().target();
    if (target == previous) {
      return;
    }
    placement = target;
    if (target.topology().getId() != previous.topology().getId()) {
      var newRoles = new RangeRoles(assignment);
      changedKeys = changedKeys == null ? new BitSet() : changedKeys;
      changedKeys.or(newRoles.listChangedKeys(roles == null ? newRoles : roles));
      roles = newRoles;
      if (!target.topology().hasDepartedMembers()) {
        standbyStartNanos = nanoClock.getAsLong();
      } else if (target.topology().getMemberCount() < previous.topology().getMemberCount()) {
        standbyStartNanos = nanoClock.getAsLong() + RESTART_DURATION.toNanos();
      }
    }
    Stream.concat(previous.rules().keySet().stream(), target.rules().keySet().stream())
        .filter(
            segment -> !Objects.equals(previous.rules().get(segment), target.rules().get(segment)))
        .forEach(segment -> considerSegment(segment, false));
  }

  /**
   * Ranks the next versions, and at the catalog's end removes the objects of other segments.
   * Returns false if the catalog cannot be listed now.
   */
  private boolean continueSweep(String startAfter) {
    List<SegmentVersion> versions;
    try {
      versions = environment.catalog().apply(startAfter);
    } catch (RoostException _) {
      return false;
    }
    int rankedCount = 0;
    for (SegmentVersion version : versions) {
      if (needsRanking(version)) {
        considerShare(createShare(version), false);
        rankedCount++;
      }
    }
    schedule.paceStep(versions.size(), rankedCount, nanoClock.getAsLong());
    sweptSegment = versions.isEmpty() ? null : versions.getLast().segment();
    if (sweptSegment == null && sweepKind != SweepKind.CHANGED_ROLES) {
      index.forEachObject(object -> {
        if (object.getSweepNumber() != index.sweepNumber && !object.isRetiring()) {
          index.removeRuns(object.getId(), _ -> true);
        }
      });
      queues.forEach(FillQueue::finishSweep);
      hasRanks = true;
    }
    return true;
  }

  private boolean needsRanking(SegmentVersion version) {
    if (roles == null
        || !roles.appliesTo(version)
        || placement.rules().containsKey(version.segment())) {
      return true;
    }
    return sweepKind == SweepKind.CHANGED_ROLES
        ? RangeRoles.overlapsKeys(version, sweptKeys)
        : roles.hasRole(version) || index.hasSegment(ObjectId.hashSegment(version.segment()));
  }

  /** Queues the segment's latest version if it lacks bytes, and retires the others. */
  void considerSegment(String segment, boolean isNewVersion) {
    if (placement.topology().getMemberCount() == 0 || (!hasRanks && sweptSegment == null)) {
      // The first sweep is yet to start.
      return;
    }
    VersionShare share = findLatestShare(segment);
    if (share != null) {
      considerShare(share, isNewVersion);
    } else {
      index.listVersions(ObjectId.hashSegment(segment)).forEach(old -> retireObject(old, segment));
    }
  }

  @Nullable VersionShare findLatestShare(String segment) {
    SegmentVersion version = environment.latestVersions().apply(segment);
    return version == null ? null : createShare(version);
  }

  /** Returns the segment's other objects on disk that a change set could start from. */
  List<DiskObject> listBases(VersionShare share) {
    List<DiskObject> objects = index.listVersions(share.id.segmentHash());
    objects.removeIf(object -> object.isRetiring() || object.objectHash == share.id.objectHash());
    return objects;
  }

  void retireBases(VersionShare share) {
    listBases(share).forEach(base -> retireObject(base, share.version.segment()));
  }

  private void removeRetiredObjects() {
    long now = nanoClock.getAsLong();
    while (!retirements.isEmpty() && now - retirements.element().deadlineNanos >= 0) {
      Retirement retirement = retirements.remove();
      DiskObject object = index.findObject(retirement.id);
      if (object != null && object.wasProbed()) {
        // Queries may have pinned it.
        scheduleRetirement(object, retirement.segment);
        continue;
      }
      index.removeRuns(retirement.id, _ -> true);
      // Its successor may have lacked the space.
      considerSegment(retirement.segment, false);
    }
  }

  private VersionShare createShare(SegmentVersion version) {
    return new VersionShare(version, environment.assignment().get(), rates);
  }

  private void considerShare(VersionShare share, boolean isNewVersion) {
    List<DiskObject> objects = index.listVersions(share.id.segmentHash());
    DiskObject stored = null;
    for (DiskObject object : objects) {
      stored = object.objectHash == share.id.objectHash() ? object : stored;
      object.setSweepNumber(index.sweepNumber);
      if (!object.isRetiring()) {
        index.rankRuns(object, share, store.isSpaceScarce());
      }
    }
    Role role = share.findIncompleteRole(stored);
    if (objects.size() > (stored == null ? 0 : 1) && (role == Role.NONE || share.isSmall())) {
      retireBases(share);
    }

    if (role != Role.NONE) {
      getQueue(share)
          .addCandidate(
              new Candidate(share.getLoadRank(role), share.version.segment(), isNewVersion));
    }
  }

  private void retireObject(DiskObject object, String segment) {
    if (!object.isRetiring()) {
      scheduleRetirement(object, segment);
    }
  }

  private void scheduleRetirement(DiskObject object, String segment) {
    object.markRetiring();
    retirements.add(
        new Retirement(
            object.getId(), segment, nanoClock.getAsLong() + RETIREMENT_DELAY.toNanos()));
  }
}
