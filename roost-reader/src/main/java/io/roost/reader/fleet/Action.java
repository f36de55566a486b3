package io.roost.reader.fleet;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.SegmentRate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An output of a {@link StateMachine}. Each ends with one {@link Event} for that machine. */
public sealed interface Action {
  // Requests to the store.

  record Register() implements Action {}

  record DeleteObsoleteRegistrations() implements Action {}

  record ReadLease() implements Action {}

  /** Fails if the lease has changed since the read that {@code lease} derives from. */
  record WriteLease(PlannerLease lease) implements Action {}

  record ReadSavedAssignment() implements Action {}

  record SaveAssignment(SavedAssignment saved) implements Action {}

  // Messages to readers.

  /** The reply may omit the topologies of {@code known}. */
  record SendReport(Registration planner, ReportMessage report, Assignment known)
      implements Action {}

  /** Answers the {@link Event.ReportReceived} that is being handled. */
  record SendPlan(PlanMessage plan) implements Action {}

  /** Asks a member for its state, which only a member of the same store reveals. */
  record ProbeMember(Member member) implements Action {}

  /** Tests the connection that checks to {@code member} would use. */
  record PingMember(Member member) implements Action {}

  // Calls within the reader.

  record SampleReader(boolean isLoading) implements Action {}

  /** Replaces the assignment that the reader's routing, fills, cache and disk tier use. */
  record SetAssignment(LocalAssignment assignment) implements Action {}

  record ApplyRates(List<SegmentRate> rates) implements Action {}

  /** Starts a planner unless one runs. {@code assignment} is null if the reader has none. */
  record StartPlanner(@Nullable Assignment assignment) implements Action {}

  /** Ends the machine. */
  record Stop() implements Action {}
}
