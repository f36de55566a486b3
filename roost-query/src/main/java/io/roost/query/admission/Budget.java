package io.roost.query.admission;

import io.roost.protocol.RoostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A named limit on bytes, whose reservations also count toward its ancestors. The limits of
 * siblings may add up to more than their parent's. Thread-safe; no method waits.
 *
 * <p>The last eighth of a budget is headroom for requests of at most a sixteenth, from clients that
 * hold less than an equal share. While it is in use the other clients get nothing, so the shares of
 * busy clients converge, and none can lock out a light one. Clients are compared with {@code
 * equals}.
 */
public final class Budget {
  private static final int HEADROOM_DIVISOR = 8;
  private static final int SMALL_REQUEST_DIVISOR = 16;

  private final String name;
  private final @Nullable Budget parent;
  private final List<Budget> children = new CopyOnWriteArrayList<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final Map<Object, Long> bytesByClient = new ConcurrentHashMap<>();
  private final LongAdder refusedCount = new LongAdder();
  private final long initialLimitBytes;
  private volatile long limitBytes;
  private volatile Runnable releaseListener = () -> {};

  /** Bytes that the first call of {@link #close} returns. */
  public final class Reservation implements AutoCloseable {
    private final Object client;
    private final AtomicLong byteCount;
    private final AtomicReference<@Nullable Runnable> closeAction = new AtomicReference<>();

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

    /** Adds to what {@link #close} runs before it returns the bytes. Must not race with it. */
    void addCloseAction(Runnable action) {
      Runnable earlier = closeAction.get();
      closeAction.set(
          earlier == null
              ? action
              : () -> {
                earlier.run();
                action.run();
              });
    }

    /** Closes this after the tasks that {@code executor} has queued, or at once if it has ended. */
    public void closeOn(Executor executor) {
      try {
        executor.execute(this::close);
      } catch (RejectedExecutionException _) {
        close();
      }
    }

    @Override
    public void close() {
      Runnable action = closeAction.getAndSet(null);
      if (action != null) {
        action.run();
      }
      releaseBytes(client, byteCount.getAndSet(0));
    }
  }

  /** Creates a root. */
  public Budget(String name, long limitBytes) {
    this(name, limitBytes, null);
  }

  private Budget(String name, long limitBytes, @Nullable Budget parent) {
    this.name = name;
    this.limitBytes = limitBytes;
    this.initialLimitBytes = limitBytes;
    this.parent = parent;
  }

  public Budget addChild(String childName, long childLimitBytes) {
    var child = new Budget(childName, childLimitBytes, this);
    children.add(child);
    return child;
  }

  /** Reserves {@code byteCount} bytes, or throws {@code overloaded}. */
  public Reservation reserveBytes(Object client, long byteCount) {
    Reservation reservation = tryReserveBytes(client, byteCount);
    if (reservation == null) {
      throw recordRefusal("cannot reserve " + byteCount + " bytes", 0);
    }
    return reservation;
  }

  /** Reserves {@code byteCount} bytes, or returns null. */
  public @Nullable Reservation tryReserveBytes(Object client, long byteCount) {
    return tryCharge(client, byteCount, getMaxUsedBytes(client, byteCount))
        ? new Reservation(client, byteCount)
        : null;
  }

  /** Returns whether {@link #tryReserveBytes} would succeed now. */
  boolean canReserveBytes(Object client, long byteCount) {
    for (Budget ancestor = parent; ancestor != null; ancestor = ancestor.parent) {
      if (ancestor.getUsedBytes() + byteCount > ancestor.limitBytes) {
        return false;
      }
    }
    return getUsedBytes() + byteCount <= getMaxUsedBytes(client, byteCount);
  }

  private long getMaxUsedBytes(Object client, long byteCount) {
    long sharedBytes = getSharedBytes();
    boolean mayUseHeadroom =
        byteCount > sharedBytes
            || (byteCount <= limitBytes / SMALL_REQUEST_DIVISOR
                && bytesByClient.getOrDefault(client, 0L) * bytesByClient.size() + byteCount
                    < sharedBytes);
    return mayUseHeadroom ? limitBytes : sharedBytes;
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

  /** Existing reservations stay valid. */
  void setLimitBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Sets the limits of this budget and its descendants to {@code share} of their initial ones. */
  public void scaleLimits(double share) {
    limitBytes = (long) (share * (double) initialLimitBytes);
    children.forEach(child -> child.scaleLimits(share));
  }

  void setReleaseListener(Runnable listener) {
    releaseListener = listener;
  }

  RoostException recordRefusal(String reason, int retryAfterMillis) {
    countRefusal();
    return createRefusal(reason, retryAfterMillis);
  }

  void countRefusal() {
    refusedCount.increment();
  }

  RoostException createRefusal(String reason, int retryAfterMillis) {
    String usage = getUsedBytes() + " of " + limitBytes + " bytes in use";
    return Overload.createRefusal(
        "The budget " + name + " has " + usage + ": " + reason, retryAfterMillis);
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
