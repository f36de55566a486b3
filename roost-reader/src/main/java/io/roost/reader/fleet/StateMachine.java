package io.roost.reader.fleet;

import io.roost.reader.fleet.planner.Planner;
import java.time.Duration;
import java.util.List;

/**
 * Decides without threads, clocks or I/O, so the same events always give the same actions. Not
 * thread-safe. {@link FleetDriver} performs the actions and returns their results as events.
 */
public interface StateMachine {
  /** The interval of {@link Event.Tick}. */
  Duration TICK = Duration.ofSeconds(1).dividedBy(Planner.TICKS_PER_SECOND);

  /**
   * Appends to {@code actions}. The machine awaits the result of each, so the caller must perform
   * them even if this throws.
   */
  void handleEvent(Event event, Time now, List<Action> actions);
}
