package io.roost.client.rpc;

import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** The delay before a retry or a probe. */
public final class Backoff {
  private static final int MAX_SHIFT = 3;

  private Backoff() {}

  /** Returns {@code baseNanos}, doubled for each earlier failure up to 8x, plus up to 50%. */
  public static long computeDelayNanos(long baseNanos, int earlierFailureCount) {
    return computeDelayNanos(baseNanos, earlierFailureCount, ThreadLocalRandom.current());
  }

  static long computeDelayNanos(long baseNanos, int earlierFailureCount, RandomGenerator random) {
    long delayNanos = baseNanos << Math.min(earlierFailureCount, MAX_SHIFT);
    return delayNanos + random.nextLong(delayNanos / 2);
  }
}
