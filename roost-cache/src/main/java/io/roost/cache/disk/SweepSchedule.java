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

  private static final long MIN_BYTES_PER_SECOND = 8 << 20;

  // About what a sweep allocates for each segment that it lists, and for each that it ranks.
  private static final int LISTED_SEGMENT_BYTES = 250;
  private static final int RANKED_SEGMENT_BYTES = 750;

  private long endNanos;
  private long durationNanos;
  private boolean isRequested = true;

  /** The time from which the next step may run. */
  private long stepNanos;

  private final double nanosPerByte;

  /** A sweep allocates {@code indexBytes} a second, so that the collector delays no check. */
  SweepSchedule(long nowNanos, long indexBytes) {
    stepNanos = nowNanos;
    nanosPerByte = 1e9 / (double) Math.max(MIN_BYTES_PER_SECOND, indexBytes);
    endNanos = nowNanos - MIN_PAUSE.toNanos();
  }

  void requestSweep() {
    isRequested = true;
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
    if (nowNanos - endNanos < pauseNanos) {
      return false;
    }
    isRequested = false;

    durationNanos = 0;
    return true;
  }

  boolean isStepDue(long nowNanos) {
    return nowNanos - stepNanos >= 0;
  }

  /** Delays the next step by the allocation of the last one. */
  void paceStep(int listedCount, int rankedCount, long nowNanos) {
    long bytes =
        (long) listedCount * LISTED_SEGMENT_BYTES + (long) rankedCount * RANKED_SEGMENT_BYTES;
    long unusedNanos = Math.clamp(nowNanos - stepNanos, 0, DiskFiller.STEP_INTERVAL.toNanos());
    stepNanos = nowNanos - unusedNanos + (long) ((double) bytes * nanosPerByte);
  }

  /** Records one step of a sweep of the whole catalog. */
  void recordStep(long startNanos, long nowNanos) {
    durationNanos += nowNanos - startNanos;
    endNanos = nowNanos;
  }
}
