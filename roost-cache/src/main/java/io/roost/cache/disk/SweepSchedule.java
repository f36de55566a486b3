package io.roost.cache.disk;

import java.time.Duration;

/** Says when the next sweep of the catalog is due, so that sweeps take a small share of a core. */
final class SweepSchedule {
  /** The shortest time between two sweeps for which there is no particular reason. */
  static final Duration PERIOD = Duration.ofSeconds(15);

  static final Duration MIN_PAUSE = Duration.ofSeconds(1);

  // A sweep is followed by a pause of this many times its own duration.
  private static final int PERIODIC_PAUSE_FACTOR = 400;
  private static final int REQUESTED_PAUSE_FACTOR = 10;

  private long endNanos;
  private long durationNanos;
  private boolean isRequested = true;
  private boolean isUrgent;

  SweepSchedule(long nowNanos) {
    endNanos = nowNanos - MIN_PAUSE.toNanos();
  }

  void requestSweep() {
    isRequested = true;
  }

  /** Sweeps may then take half of a core. */
  void requestUrgentSweep() {
    isRequested = true;
    isUrgent = true;
  }

  boolean isRequested() {
    return isRequested;
  }

  /** Returns whether a sweep must start now. */
  boolean tryStartSweep(long nowNanos) {
    long pauseNanos =
        isRequested
            ? Math.max(MIN_PAUSE.toNanos(), REQUESTED_PAUSE_FACTOR * durationNanos)
            : Math.max(PERIOD.toNanos(), PERIODIC_PAUSE_FACTOR * durationNanos);
    if (nowNanos - endNanos < (isUrgent ? durationNanos : pauseNanos)) {
      return false;
    }
    isRequested = false;
    isUrgent = false;
    durationNanos = 0;
    return true;
  }

  /** Records one step of the sweep in progress. */
  void recordStep(long startNanos, long nowNanos) {
    durationNanos += nowNanos - startNanos;
    endNanos = nowNanos;
  }
}
