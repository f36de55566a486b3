package io.roost.cache;

import java.util.HashSet;
import java.util.Set;

/**
 * Limits read-ahead reservations to half of the cache. A reserved page outranks every other, and
 * dense random traffic can look like many campaigns, so without a limit they evict the hottest
 * pages.
 */
final class ReservationBudget {
  private final long maxReservedBytes;
  private final Set<CachedPage> reservedPages = new HashSet<>();
  private long reservedBytes;
  private int releaseTick;

  ReservationBudget(long capacityBytes) {
    maxReservedBytes = capacityBytes / 2;
  }

  /** Starts or extends the page's reservation, if the budget allows. */
  void reservePage(CachedPage page, int tick) {
    if (!hasRoomFor(page) && releaseTick != tick) {
      releaseTick = tick;
      reservedPages.removeIf(reserved -> reserved.reservedUntilTick <= tick);
      reservedBytes = reservedPages.stream().mapToLong(reserved -> reserved.storedLength).sum();
    }
    if (hasRoomFor(page) && reservedPages.add(page)) {
      reservedBytes += page.storedLength;
    }
    if (reservedPages.contains(page)) {
      page.reservedUntilTick = tick + Hints.RESERVATION_TICKS;
    }
  }

  private boolean hasRoomFor(CachedPage page) {
    return reservedBytes + page.storedLength <= maxReservedBytes;
  }
}
