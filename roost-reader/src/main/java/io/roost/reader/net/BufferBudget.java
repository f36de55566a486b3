package io.roost.reader.net;

import io.roost.protocol.RoostException;
import io.roost.query.admission.Overload;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Bounds the bytes that the connections of one event loop retain between events: partial requests,
 * partial TLS records and handshake messages, requests behind a slow one, and unsent replies.
 *
 * <p>When the budget is exceeded, it evicts one of the connections that hold more than an equal
 * share. That is the oldest if it has stalled, so that stalled clients cannot lock out the others.
 * Otherwise it is the newest partial request, so that the older ones can complete. Only the event
 * loop uses an instance.
 */
final class BufferBudget {
  /** A connection that has sent no reply for this long is stalled, even if it receives input. */
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** A connection, as the budget sees it. */
  interface Owner {
    long getRetainedBytes();

    boolean isReceivingLargeRequest();

    /**
     * Refuses the partial request with {@code error}, or else the whole connection. Returns the
     * bytes that it still retains.
     */
    long evict(RoostException error);
  }

  /**
   * The bytes of one connection.
   *
   * @param startNanos the time of its last reply, or of its first charge if that is later
   * @param growthBytes the budget's {@code growthBytes} at the connection's last event
   */
  private record Charge(Owner owner, long byteCount, long startNanos, long growthBytes) {}

  private final long limitBytes;
  private final LongSupplier nanoClock;

  /** Ordered by {@code startNanos}. */
  private final LinkedHashMap<Owner, Charge> charges = new LinkedHashMap<>();

  private final AtomicLong usedBytes = new AtomicLong();

  /** The sum of all increases of {@code usedBytes}. */
  private long growthBytes;

  BufferBudget(long limitBytes, LongSupplier nanoClock) {
    this.limitBytes = limitBytes;
    this.nanoClock = nanoClock;
  }

  /** Replaces the connection's charge, and evicts connections until the total fits. */
  void setCharge(Owner owner, long byteCount, boolean madeProgress) {
    replaceCharge(owner, byteCount, madeProgress);
    while (byteCount > 0 && usedBytes.get() > limitBytes) {
      Charge victim = selectVictim();
      replaceCharge(victim.owner(), 0, true);
      long remainingBytes = victim.owner().getRetainedBytes();
      // The charge is too high if the connection has completed its request and awaits FlushBatch.
      if (victim.byteCount() <= remainingBytes) {
        String message = "Connection buffers exceed their budget of " + limitBytes + " bytes";
        remainingBytes = victim.owner().evict(Overload.createRefusal(message));
      }
      replaceCharge(victim.owner(), remainingBytes, true);
    }
  }

  boolean isMostlyFree() {
    return usedBytes.get() < limitBytes / 2;
  }

  /** Any thread may call this. */
  long getUsedBytes() {
    return usedBytes.get();
  }

  private void replaceCharge(Owner owner, long byteCount, boolean madeProgress) {
    Charge previous = madeProgress || byteCount == 0 ? charges.remove(owner) : charges.get(owner);
    long addedBytes = byteCount - (previous == null ? 0 : previous.byteCount());
    usedBytes.lazySet(usedBytes.get() + addedBytes);
    growthBytes += Math.max(0, addedBytes);
    if (byteCount > 0) {
      long startNanos =
          madeProgress || previous == null ? nanoClock.getAsLong() : previous.startNanos();
      charges.put(owner, new Charge(owner, byteCount, startNanos, growthBytes));
    }
  }

  private Charge selectVictim() {
    long shareBytes = limitBytes / charges.size();
    Charge oldest =
        charges.values().stream()
            .filter(charge -> charge.byteCount() > shareBytes)
            .findFirst()
            .orElseThrow();
    if (isStalled(oldest)) {
      return oldest;
    }
    return charges.sequencedValues().reversed().stream()
        .filter(
            charge -> charge.byteCount() > shareBytes && charge.owner().isReceivingLargeRequest())
        .findFirst()
        .orElse(oldest);
  }

  /**
   * Before the timeout, a connection is stalled if others took half the budget since its last
   * event.
   */
  private boolean isStalled(Charge charge) {
    return growthBytes - charge.growthBytes() > limitBytes / 2
        || nanoClock.getAsLong() - charge.startNanos() > STALL_TIMEOUT_NANOS;
  }
}
