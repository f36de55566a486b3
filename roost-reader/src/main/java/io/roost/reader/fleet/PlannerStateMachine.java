package io.roost.reader.fleet;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.SegmentRate;
import io.roost.reader.fleet.planner.Planner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The part of the reader that holds the lease. It restores the saved assignment, answers reports,
 * probes silent members and saves the assignment. {@link Planner} decides what that contains.
 */
public final class PlannerStateMachine implements StateMachine {
  // Intervals, in ticks.
  private static final int PROBE_TICKS = 3;
  private static final int LEASE_TICKS = 4;
  private static final int SAVE_TICKS = Planner.TICKS_PER_SECOND;
  private static final int LISTING_TICKS = 4 * Planner.TICKS_PER_SECOND;

  private static final int MAX_CHANGE_COUNT = 2048;
  private static final int MAX_SUSPECTS_PER_REPLY = 4;

  private final FleetSettings settings;
  private final Registration self;
  private final Catalog catalog;
  private final @Nullable Assignment initialAssignment;
  private final SplittableRandom random;
  private final List<SegmentRate> changes = new ArrayList<>();
  private final Set<Long> probedIncarnations = new HashSet<>();

  /** The store requests in flight. There is at most one of each type. */
  private final Set<Class<? extends Action>> pendingTypes = new HashSet<>();

  /** Null until the saved assignment has been read. */
  private @Nullable Planner planner;

  /**
   * Whether the first probes of the saved members are in flight. Reports get no reply until then.
   */
  private boolean isRestoring;

  private boolean isStopping;
  private int tickCount;
  private int saveTick;
  private long changeId;
  private long saveId;
  private Assignment savedAssignment = Assignment.EMPTY;

  /** {@code assignment} is the reader's, or null if it has just started. */
  public PlannerStateMachine(
      FleetSettings settings, Catalog catalog, @Nullable Assignment assignment) {
    this.settings = settings;
    this.catalog = catalog;
    self = Registration.of(settings.self());
    initialAssignment = assignment;
    random =
        new SplittableRandom(self.incarnation() + (assignment == null ? 0 : assignment.epoch()));
    changeId = random.nextLong();
    saveId = random.nextLong();
  }

  /** Returns an epoch that is newer than those of earlier planners, which add one per tick. */
  static int getClockEpoch(Time now) {
    return (int) (now.wallMillis() / TICK.toMillis());
  }

  @Override
  public void handleEvent(Event event, Time now, List<Action> actions) {
    switch (event) {
      case Event.Tick _ when !isStopping -> runTick(now, actions);
      case Event.StopRequested _ -> {
        isStopping = true;
        savedAssignment = Assignment.EMPTY;
      }
      case Event.SavedAssignmentRead(Optional<SavedAssignment> saved) ->
          startPlanner(saved, now, actions);
      case Event.LeaseRead(PlannerLease lease) -> handleLease(lease, now, actions);
      case Event.ReportReceived(ReportMessage report) when planner != null -> {
        planner.recordReport(report.status(), report.load());
        if (!isRestoring) {
          actions.add(new Action.SendPlan(createPlan(planner, report)));
        }
      }
      case Event.ProbeAnswered(StatusMessage(Member member, MemberState state)) -> {
        probedIncarnations.remove(member.incarnation());
        if (planner != null && state != MemberState.JOINING) {
          planner.recordProbeReply(member, state != MemberState.ACTIVE);
        }
      }
      case Event.Succeeded(Action action) -> {
        pendingTypes.remove(action.getClass());
        if (action instanceof Action.SaveAssignment(SavedAssignment saved)) {
          savedAssignment = saved.assignment();
          saveId++;
        } else if (action instanceof Action.WriteLease(PlannerLease lease)
            && lease.isRenewalRequested()) {
          actions.add(new Action.Stop());
        }
      }
      case Event.Failed(Action.ProbeMember(Member member), _) ->
          probedIncarnations.remove(member.incarnation());
      case Event.Failed(Action action, _) -> {
        pendingTypes.remove(action.getClass());
        if (isStopping) {
          // The lease expires without a release.
          actions.add(new Action.Stop());
          return;
        }
      }
      default -> {}
    }
    if (planner != null && isRestoring && probedIncarnations.isEmpty()) {
      isRestoring = false;
      planner.finishRestore();
      recordChanges(planner.runTick(now.nanos()));
    }
    if (isStopping && actions.isEmpty()) {
      continueStop(actions);
    }
  }

  private void runTick(Time now, List<Action> actions) {
    if (planner == null) {
      startRequest(new Action.ReadSavedAssignment(), actions);
    }
    if (++tickCount % LEASE_TICKS == 0 && !pendingTypes.contains(Action.WriteLease.class)) {
      startRequest(new Action.ReadLease(), actions);
    }
    if (tickCount % LISTING_TICKS == 1) {
      startRequest(new Action.DeleteObsoleteRegistrations(), actions);
    }
    if (planner == null || isRestoring) {
      return;
    }
    recordChanges(planner.runTick(now.nanos()));
    if (tickCount % PROBE_TICKS == 0) {
      probeMembers(planner.listSilentMembers(), actions);
    }
    if (tickCount - saveTick >= SAVE_TICKS
        && planner.isSaveDue(savedAssignment, tickCount - saveTick)) {
      startSave(planner, actions);
    }
  }

  private void recordChanges(List<SegmentRate> newChanges) {
    // The highest rates come last, so they remain if there are too many changes.
    newChanges.stream()
        .sorted(Comparator.comparingDouble(SegmentRate::probeRate))
        .forEach(changes::add);
    changeId += newChanges.size();
    changes.subList(0, Math.max(0, changes.size() - MAX_CHANGE_COUNT)).clear();
  }

  private void probeMembers(List<Member> members, List<Action> actions) {
    for (Member member : members) {
      if (!member.address().equals(self.address())
          && probedIncarnations.add(member.incarnation())) {
        actions.add(new Action.ProbeMember(member));
      }
    }
  }

  /** Saves the rates, and then lets another reader take the lease at once. */
  private void continueStop(List<Action> actions) {
    if (isSavePending()) {
      startSave(requireNonNull(planner), actions);
    } else if (!pendingTypes.contains(Action.WriteLease.class)) {
      startRequest(new Action.ReadLease(), actions);
    }
  }

  private boolean isSavePending() {
    return planner != null && !isRestoring && savedAssignment.equals(Assignment.EMPTY);
  }

  private void handleLease(PlannerLease lease, Time now, List<Action> actions) {
    pendingTypes.remove(Action.ReadLease.class);
    PlannerLease update = lease.findUpdate(self, null, now.wallMillis());
    if (lease.holder() != null && !self.equals(lease.holder())) {
      actions.add(new Action.Stop());
    } else if (isStopping) {
      if (!isSavePending()) {
        startRequest(new Action.WriteLease(lease.createRelease(self)), actions);
      }
    } else if (update != null && (planner == null || planner.hasMajority())) {
      // A planner that reaches few members lets its lease expire, so that they can replace it.
      startRequest(new Action.WriteLease(update), actions);
    }
  }

  private void startSave(Planner planner, List<Action> actions) {
    if (pendingTypes.add(Action.SaveAssignment.class)) {
      saveTick = tickCount;
      savedAssignment = Assignment.EMPTY;
      List<SegmentRate> rates = planner.startSave(catalog.streamSegmentNames());
      actions.add(
          new Action.SaveAssignment(SavedAssignment.of(planner.getAssignmentToSave(), rates)));
    }
  }

  private void startRequest(Action action, List<Action> actions) {
    if (pendingTypes.add(action.getClass())) {
      actions.add(action);
    }
  }

  private void startPlanner(Optional<SavedAssignment> saved, Time now, List<Action> actions) {
    isRestoring = initialAssignment == null && saved.isPresent();
    Assignment base =
        initialAssignment != null
            ? initialAssignment
            : saved
                .map(SavedAssignment::assignment)
                .orElseGet(() ->
                    Assignment.createDefault(List.of(settings.self()), settings.cacheBytes()));
    int clockEpoch = getClockEpoch(now);
    boolean isNew = initialAssignment == null && saved.isEmpty();
    int epoch = isNew || clockEpoch - base.epoch() > 0 ? clockEpoch : base.epoch() + 1;
    var created =
        new Planner(
            new Assignment(epoch, base.serving(), base.target(), base.standbyShare()),
            isRestoring,
            catalog::findLatestVersion,
            settings.copyShare(),
            settings.rateHeapBytes());
    saved.stream()
        .flatMap(restored -> restored.rateSlices().stream())
        .forEach(slice -> slice.forEach(created::restoreRate));
    planner = created;
    if (isRestoring) {
      probeMembers(base.serving().topology().getMembers(), actions);
      probeMembers(base.target().topology().getMembers(), actions);
    }
  }

  private PlanMessage createPlan(Planner planner, ReportMessage report) {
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
        suspects.stream().limit(MAX_SUSPECTS_PER_REPLY).toList());
  }
}
