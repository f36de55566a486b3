package io.roost.query.cache;

/**
 * Limits the pages that read-ahead reserves. A reserved page outranks every other, and dense random
 * traffic can look like many campaigns, so unlimited reservations would evict the hottest pages.
 *
 * <p>This is a token bucket of byte-ticks. Reservations cover at most a quarter of the cache in the
 * long run, and three quarters in a burst.
 */
final class ReservationBudget {
  private final long byteTicksPerTick;
  private final long maxByteTicks;
  private long availableByteTicks;
  private int lastTick;

  ReservationBudget(long capacityBytes) {
    byteTicksPerTick = capacityBytes / 4;
    maxByteTicks = capacityBytes / 2 * Hints.RESERVATION_TICKS;
    availableByteTicks = maxByteTicks;
  }

  /** Starts or extends the reservation of a page of {@code length} bytes, if the budget allows. */
  void reservePage(CachedPage page, int length, int tick) {
    availableByteTicks =
        Math.min(maxByteTicks, availableByteTicks + (tick - lastTick) * byteTicksPerTick);
    lastTick = tick;
    int endTick = tick + Hints.RESERVATION_TICKS;
    long byteTicks = (long) length * (endTick - Math.max(tick, page.reservedUntilTick));
    if (byteTicks <= availableByteTicks) {
      availableByteTicks -= byteTicks;
      page.reservedUntilTick = endTick;
    }
  }
}
