package io.roost.query.fetch;

/** An exponentially weighted estimate of events per second. Not thread-safe. */
final class EventRate {
  private static final double TIME_CONSTANT_SECONDS = 0.5;

  private double eventsPerSecond;
  private long updateNanos;

  EventRate(long nowNanos) {
    this.updateNanos = nowNanos;
  }

  double getRate(long nowNanos) {
    return eventsPerSecond * getWeight(nowNanos - updateNanos);
  }

  void addEvent(long nowNanos) {
    eventsPerSecond = getRate(nowNanos) + 1 / TIME_CONSTANT_SECONDS;
    updateNanos = nowNanos;
  }

  /** Undoes the {@link #addEvent} of {@code eventNanos}. */
  void removeEvent(long eventNanos) {
    eventsPerSecond -= getWeight(updateNanos - eventNanos) / TIME_CONSTANT_SECONDS;
  }

  private static double getWeight(long ageNanos) {
    return Math.exp(-ageNanos / 1e9 / TIME_CONSTANT_SECONDS);
  }
}
