package io.roost.query.admission;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A named limit on bytes, whose reservations also count toward its ancestors. The limits of
 * siblings may add up to more than their parent's. Thread-safe; no method waits.
 *
 * <p>The last eighth of a budget is headroom for clients that hold at most a sixteenth of it. So
 * neither a few large requests nor one client's many small ones can lock out a light client. A
 * client is any object with identity, normally a connection.
 */
public final class Budget {
  private static final int HEADROOM_DIVISOR = 8;
  private static final int LIGHT_CLIENT_DIVISOR = 16;

  private final String name;
  private final long limitBytes;
  private final int retryAfterMillis;
  private final @Nullable Budget parent;
  private final List<Budget> children = new CopyOnWriteArrayList<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final Map<Object, Long> bytesByClient = new ConcurrentHashMap<>();
  private final LongAdder refusedCount = new LongAdder();
  private volatile Runnable releaseListener = () -> {};

  /** Bytes that the first call of {@link #close} returns. */
  public final class Reservation implements AutoCloseable {
    private final Object client;
    private final AtomicLong byteCount;

    private Reservation(Object client, long byteCount) {
      this.client = client;
      this.byteCount = new AtomicLong(byteCount);
    }

    /** Changes the size. Growth never takes headroom. Must not race with {@link #close}. */
    public boolean tryResize(long newByteCount) {
      long growthBytes = newByteCount - byteCount.get();
      if (growthBytes > 0 && !tryCharge(client, growthBytes, getSharedBytes())) {
        return false;
      }
      byteCount.set(newByteCount);
      releaseBytes(client, -growthBytes);
      return true;
    }

    @Override
    public void close() {
      releaseBytes(client, byteCount.getAndSet(0));
    }
  }

  /** Creates a root whose refusals carry the hint {@code retryAfterMillis}. */
  public Budget(String name, long limitBytes, int retryAfterMillis) {
    this(name, limitBytes, retryAfterMillis, null);
  }

  private Budget(String name, long limitBytes, int retryAfterMillis, @Nullable Budget parent) {
    this.name = name;
    this.limitBytes = limitBytes;
    this.retryAfterMillis = retryAfterMillis;
    this.parent = parent;
  }

  /** Adds a child with this budget's retry hint. */
  public Budget addChild(String childName, long childLimitBytes) {
    return addChild(childName, childLimitBytes, retryAfterMillis);
  }

  Budget addChild(String childName, long childLimitBytes, int childRetryAfterMillis) {
    var child = new Budget(childName, childLimitBytes, childRetryAfterMillis, this);
    children.add(child);
    return child;
  }

  /** Reserves {@code byteCount} bytes, or throws {@code overloaded}. */
  public Reservation reserveBytes(Object client, long byteCount) {
    Reservation reservation = tryReserveBytes(client, byteCount);
    if (reservation == null) {
      throw recordRefusal("cannot reserve " + byteCount + " bytes");
    }
    return reservation;
  }

  /** Reserves {@code byteCount} bytes, or returns null. */
  public @Nullable Reservation tryReserveBytes(Object client, long byteCount) {
    boolean mayUseHeadroom =
        needsHeadroom(byteCount)
            || bytesByClient.getOrDefault(client, 0L) + byteCount
                <= limitBytes / LIGHT_CLIENT_DIVISOR;
    return tryCharge(client, byteCount, mayUseHeadroom ? limitBytes : getSharedBytes())
        ? new Reservation(client, byteCount)
        : null;
  }

  public String getName() {
    return name;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the bytes reserved from this budget and its descendants. */
  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the refusals of this budget alone. */
  public long getRefusedCount() {
    return refusedCount.sum();
  }

  /** Returns this budget and its descendants, parents first. */
  public Stream<Budget> streamTree() {
    return Stream.concat(Stream.of(this), children.stream().flatMap(Budget::streamTree));
  }

  /** Returns whether {@code byteCount} exceeds all of the budget outside its headroom. */
  boolean needsHeadroom(long byteCount) {
    return byteCount > getSharedBytes();
  }

  void setReleaseListener(Runnable listener) {
    releaseListener = listener;
  }

  RoostException recordRefusal(String reason) {
    refusedCount.increment();
    String usage = getUsedBytes() + " of " + limitBytes + " bytes in use";
    String message = "The budget " + name + " has " + usage + ": " + reason;
    return new RoostException(ErrorCode.OVERLOADED, message, retryAfterMillis, Map.of(), null);
  }

  private long getSharedBytes() {
    return limitBytes - limitBytes / HEADROOM_DIVISOR;
  }

  private boolean tryCharge(Object client, long byteCount, long maxUsedBytes) {
    if (!tryAddUsedBytes(byteCount, maxUsedBytes)) {
      return false;
    }
    if (byteCount > 0) {
      bytesByClient.merge(client, byteCount, Long::sum);
    }
    return true;
  }

  private boolean tryAddUsedBytes(long byteCount, long maxUsedBytes) {
    long previousBytes;
    do {
      previousBytes = usedBytes.get();
      if (previousBytes + byteCount > maxUsedBytes) {
        return false;
      }
    } while (!usedBytes.compareAndSet(previousBytes, previousBytes + byteCount));
    if (parent == null || parent.tryAddUsedBytes(byteCount, parent.limitBytes)) {
      return true;
    }
    usedBytes.addAndGet(-byteCount);
    return false;
  }

  private void releaseBytes(Object client, long byteCount) {
    if (byteCount <= 0) {
      return;
    }
    bytesByClient.computeIfPresent(
        client, (_, heldBytes) -> heldBytes == byteCount ? null : heldBytes - byteCount);
    for (Budget budget = this; budget != null; budget = budget.parent) {
      budget.usedBytes.addAndGet(-byteCount);
    }
    releaseListener.run();
  }
}
