package io.roost.reader.fleet;

import io.roost.protocol.RoostException;
import java.util.Optional;

/** An input of a {@link StateMachine}. */
public sealed interface Event {
  record Tick() implements Event {}

  /** The member hands over and leaves. The planner saves its state and releases the lease. */
  record StopRequested() implements Event {}

  /** The result of an action that returns no value. */
  record Succeeded(Action action) implements Event {}

  /** The result of any action that fails. */
  record Failed(Action action, RoostException failure) implements Event {}

  /** The result of {@link Action.ReadLease}. */
  record LeaseRead(PlannerLease lease) implements Event {}

  /** The result of {@link Action.ReadSavedAssignment}. */
  record SavedAssignmentRead(Optional<SavedAssignment> saved) implements Event {}

  /** The result of {@link Action.SampleReader}. */
  record ReaderSampled(ReaderSample sample) implements Event {}

  /** The result of {@link Action.SendReport}. */
  record PlanReceived(PlanMessage plan) implements Event {}

  /** The result of {@link Action.ProbeMember}. */
  record ProbeAnswered(StatusMessage status) implements Event {}

  /** A report of a registered reader. Without an {@link Action.SendPlan} it is refused. */
  record ReportReceived(ReportMessage report) implements Event {}
}
