package io.roost.query.fetch;

/**
 * A limit on requests in flight that falls with each throttled response and rises with each
 * success. It is steady at a throttled share of {@code 1 / (1 + 8 * throttlePenalty)}, so rarer
 * throttling costs no throughput, and of two limits the one with the higher penalty reaches its
 * minimum before the other falls. Not thread-safe.
 */
final class ConcurrencyLimit {
  private static final double SUCCESS_INCREMENT = 0.125;

  private final int minimum;
  private final int maximum;
  private final double throttlePenalty;
  private double limit;
  private int inFlightCount;

  ConcurrencyLimit(int minimum, int maximum, double throttlePenalty) {
    this.minimum = minimum;
    this.maximum = maximum;
    this.throttlePenalty = throttlePenalty;
    this.limit = maximum;
  }

  boolean hasCapacity() {
    return inFlightCount < getLimit();
  }

  void acquirePermit() {
    inFlightCount++;
  }

  void releasePermit() {
    inFlightCount--;
  }

  void recordSuccess() {
    limit = Math.min(maximum, limit + SUCCESS_INCREMENT);
  }

  void recordThrottling() {
    limit = Math.max(minimum, limit - throttlePenalty);
  }

  int getLimit() {
    return (int) limit;
  }
}
