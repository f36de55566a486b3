package io.roost.cache.disk;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Limits the rate at which the fill starts reads. Confined to the filler's thread. */
final class WriteBudget {
  /** Unused budget accumulates for this long, so that a new version loads at full speed. */
  private static final Duration MAX_BURST = Duration.ofSeconds(2);

  /** No read starts for this long after the store or a peer has refused one. */
  private static final Duration REFUSAL_PAUSE = Duration.ofMillis(100);

  /**
   * Standby copies without checks get this fraction of the rate, and each read of them counts as at
   * least {@link #MIN_STANDBY_READ_BLOCKS}. At full speed they took 0.4 cores from the checks.
   */
  private static final int STANDBY_RATE_DIVISOR = 2;

  private static final int MIN_STANDBY_READ_BLOCKS = 32;

  /** A probe that takes longer shows that the device is busy, most likely with these writes. */
  static final Duration SLOW_PROBE_DURATION = Duration.ofMillis(10);

  /** For this long after such a probe, all data without checks gets an eighth of that fraction. */
  static final Duration SLOWDOWN_DURATION = Duration.ofSeconds(1);

  private static final int SLOWDOWN_FACTOR = 8;

  private final double nanosPerBlock;
  private final LongSupplier nanoClock;

  /** The time at which the budget covers all reads started so far. */
  private long coveredNanos;

  /** As {@link #coveredNanos}, for what {@link #isPaced}. */
  private long standbyCoveredNanos;

  private volatile long slowdownEndNanos;

  WriteBudget(long bytesPerSecond, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    nanosPerBlock = 1e9 * DiskBlock.LENGTH / (double) bytesPerSecond;
    coveredNanos = nanoClock.getAsLong();
    standbyCoveredNanos = coveredNanos;
    slowdownEndNanos = coveredNanos;
  }

  /** Records the time that the device took for a batch of probes. Thread-safe. */
  void recordProbeTime(long durationNanos) {
    if (durationNanos > SLOW_PROBE_DURATION.toNanos()) {
      slowdownEndNanos = nanoClock.getAsLong() + SLOWDOWN_DURATION.toNanos();
    }
  }

  boolean allowsRead(int rank) {
    long now = nanoClock.getAsLong();
    return now - coveredNanos >= 0 && (!isPaced(rank) || now - standbyCoveredNanos >= 0);
  }

  private boolean isPaced(int rank) {
    return rank < VersionShare.MIN_REPLICA_RANK + (isSlowedDown() ? 1 : 0);
  }

  private boolean isSlowedDown() {
    return nanoClock.getAsLong() - slowdownEndNanos < 0;
  }

  /** Bytes that were already read may borrow from the budget, which delays other reads. */
  boolean allowsWriteThrough() {
    return coveredNanos - nanoClock.getAsLong() < MAX_BURST.toNanos();
  }

  void chargeBlocks(int blockCount, int rank) {
    coveredNanos = addBlocks(coveredNanos, blockCount, MAX_BURST);
    if (isPaced(rank)) {
      int chargedCount = STANDBY_RATE_DIVISOR * Math.max(blockCount, MIN_STANDBY_READ_BLOCKS);
      chargedCount *= isSlowedDown() ? SLOWDOWN_FACTOR : 1;
      standbyCoveredNanos = addBlocks(standbyCoveredNanos, chargedCount, DiskFiller.STEP_INTERVAL);
    }
  }

  void pauseAfterRefusal() {
    coveredNanos += Math.max(0, nanoClock.getAsLong() + REFUSAL_PAUSE.toNanos() - coveredNanos);
  }

  private long addBlocks(long timeNanos, int blockCount, Duration maxBurst) {
    long now = nanoClock.getAsLong();
    return now
        - Math.min(now - timeNanos, maxBurst.toNanos())
        + (long) (blockCount * nanosPerBlock);
  }
}
