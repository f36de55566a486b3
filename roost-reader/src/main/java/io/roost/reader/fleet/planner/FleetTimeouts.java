package io.roost.reader.fleet.planner;

import java.time.Duration;

/**
 * The control plane's time scale. Every timeout is a multiple of {@link #MESSAGE_TIMEOUT}, and is
 * counted in ticks, so that a pause of one process does not count against the others.
 */
public final class FleetTimeouts {
  public static final int TICKS_PER_SECOND = 10;
  public static final Duration TICK = Duration.ofSeconds(1).dividedBy(TICKS_PER_SECOND);

  /** The longest that a running reader takes to answer another. */
  public static final int MESSAGE_TIMEOUT_TICKS = 2 * TICKS_PER_SECOND;

  public static final Duration MESSAGE_TIMEOUT = TICK.multipliedBy(MESSAGE_TIMEOUT_TICKS);
  public static final int REPORT_TICKS = MESSAGE_TIMEOUT_TICKS / 5;

  /** With {@link #MOVE_TICKS}, leaves a reader time to exit in the usual grace period of 30 s. */
  public static final int WARM_TIMEOUT_TICKS = 15 * MESSAGE_TIMEOUT_TICKS / 2;

  /** The time over which the slots of local segments move, once their next replicas are warm. */
  public static final int MOVE_TICKS = 3 * MESSAGE_TIMEOUT_TICKS;

  private FleetTimeouts() {}
}
