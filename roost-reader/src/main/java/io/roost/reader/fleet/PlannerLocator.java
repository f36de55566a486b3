package io.roost.reader.fleet;

import io.roost.protocol.ErrorCode;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The part of a {@link MemberStateMachine} that finds the planner, or takes the lease. */
final class PlannerLocator {
  /** A reader that has just taken the lease refuses reports until it has an assignment. */
  private static final Duration PLANNER_START_TIMEOUT = Duration.ofSeconds(10);

  private final Registration self;

  private @Nullable Registration planner;
  private @Nullable Registration unreachable;
  private @Nullable Registration failedPlanner;
  private long firstFailureNanos;

  PlannerLocator(Registration self) {
    this.self = self;
  }

  /** Returns the planner, or null if the lease must be read. */
  @Nullable Registration getPlanner() {
    return planner;
  }

  /** Returns the lease to write, or null if its holder is the planner. */
  @Nullable PlannerLease recordLease(PlannerLease lease, boolean mayAcquire, Time now) {
    PlannerLease update = mayAcquire ? lease.findUpdate(self, unreachable, now.wallMillis()) : null;
    unreachable = null;
    planner = update == null ? lease.holder() : null;
    return update;
  }

  void recordWrite(PlannerLease lease) {
    planner = lease.holder();
  }

  void recordReply() {
    failedPlanner = null;
  }

  void recordFailure(Registration target, ErrorCode code, Time now) {
    planner = null;
    if (!target.equals(failedPlanner)) {
      failedPlanner = target;
      firstFailureNanos = now.nanos();
    }
    if (!target.equals(self)
        && (code == ErrorCode.READER_UNAVAILABLE
            || now.hasElapsed(PLANNER_START_TIMEOUT, firstFailureNanos))) {
      unreachable = target;
    }
  }
}
