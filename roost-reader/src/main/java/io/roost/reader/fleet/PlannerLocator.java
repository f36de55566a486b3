package io.roost.reader.fleet;

import static io.roost.reader.fleet.planner.FleetTimeouts.MESSAGE_TIMEOUT_TICKS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.roost.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The part of a {@link MemberStateMachine} that finds the planner, or takes the lease. */
final class PlannerLocator {
  /** A reader that has just taken the lease refuses reports until it has an assignment. */
  private static final int PLANNER_START_TICKS = 5 * MESSAGE_TIMEOUT_TICKS;

  private final StateMachine member;
  private @Nullable Registration unreachable;
  private @Nullable Registration failedPlanner;
  private long firstFailureTick;

  /** The holder of the lease as last read. Null after a failed report. */
  private @Nullable Registration planner;

  PlannerLocator(StateMachine member) {
    this.member = member;
  }

  /** Completes with null if there is no planner and {@code mayAcquire} is false. */
  CompletableFuture<@Nullable Registration> findPlanner(boolean mayAcquire) {
    if (planner != null) {
      return completedFuture(planner);
    }
    FleetStore store = member.environment.store();
    return store
        .readLease()
        .thenComposeAsync(
            lease -> {
              PlannerLease update =
                  lease.findUpdate(
                      member.registration, unreachable, member.scheduler.getWallMillis());
              unreachable = null;
              return update == null || !mayAcquire
                  ? completedFuture(lease)
                  : store.writeLease(update).thenApply(_ -> update);
            },
            member.scheduler)
        .thenApplyAsync(lease -> planner = lease.holder(), member.scheduler);
  }

  /** Returns whether no failure has followed the last result of {@link #findPlanner}. */
  boolean hasPlanner() {
    return planner != null;
  }

  void recordReply() {
    failedPlanner = null;
  }

  void recordFailure(Registration target, ErrorCode code) {
    planner = null;
    if (!target.equals(failedPlanner)) {
      failedPlanner = target;
      firstFailureTick = member.tickCount;
    }
    if (!target.equals(member.registration)
        && (code == ErrorCode.READER_UNAVAILABLE
            || member.tickCount - firstFailureTick >= PLANNER_START_TICKS)) {
      unreachable = target;
    }
  }
}
