package io.roost.storage;

import io.roost.storage.store.ConnectionCheck;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoredObject;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link StorePin} of a reader, which follows its endpoint without a restart. Thread-safe.
 *
 * <p>While new connections reach both stores, those to the other one are refused. After {@link
 * #MAX_REFUSAL_COUNT} refusals in a row that span {@link #MIN_REFUSAL_SPAN}, all connections are
 * refused for {@link #SWITCH_DELAY}, and the next one selects the store. So the reader sees one
 * store at a time, with an outage between two. A key that changes within one store causes neither
 * refusals nor an outage.
 */
public final class FollowingStorePin implements ConnectionCheck {
  static final int MAX_REFUSAL_COUNT = 8;

  /** A burst of concurrent connections says little about the next one. */
  static final Duration MIN_REFUSAL_SPAN = Duration.ofSeconds(1);

  /** The freshness bound, after which no response of the previous store proves a version. */
  static final Duration SWITCH_DELAY = Duration.ofSeconds(2);

  private static final Logger LOGGER = LoggerFactory.getLogger(FollowingStorePin.class);
  private static final ScopedValue<Boolean> IS_COMPARING = ScopedValue.newInstance();

  private record Selection(ConnectionCheck check, long switchCount, long startNanos) {}

  private final LongSupplier nanoClock;
  private volatile @Nullable ObjectStore referenceStore;
  private volatile Selection selection;
  private volatile long confirmedSwitchCount;
  private volatile boolean hasRefused;

  // Guarded by the monitor.
  private int refusalCount;
  private long firstRefusalNanos;

  public FollowingStorePin(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    selection = createSelection(0, nanoClock.getAsLong());
  }

  /**
   * Sets the client whose open connections show whether a key has changed in the pinned store. It
   * must be a polling client that this pin checks.
   */
  public void setReferenceStore(ObjectStore store) {
    referenceStore = store;
  }

  @Override
  public boolean checkConnection(KeyReader connection) {
    Selection current = selection;
    if (nanoClock.getAsLong() - current.startNanos < 0) {
      throw StorePin.createRefusal();
    }
    try {
      boolean isChecked = current.check.checkConnection(connection);
      resetRefusalCount();
      return isChecked;
    } catch (StoreException failure) {
      if (failure.getCause() instanceof StorePin.OtherStoreException && !IS_COMPARING.isBound()) {
        recordRefusal(current);
      }
      throw failure;
    }
  }

  @Override
  public long getGeneration() {
    Selection current = selection;
    return (current.switchCount << Integer.SIZE) + current.check.getGeneration();
  }

  /** Returns the check for a client that reads only segment objects, whose bytes are verified. */
  public ConnectionCheck createObjectCheck() {
    return new ConnectionCheck() {
      @Override
      public boolean checkConnection(KeyReader connection) {
        return FollowingStorePin.this.checkConnection(connection);
      }

      @Override
      public long getGeneration() {
        return FollowingStorePin.this.getGeneration();
      }

      @Override
      public boolean defersRangeChecks() {
        return !hasRefused;
      }
    };
  }

  /** Returns a view that delivers no response after a switch until {@code confirmation} has run. */
  public ObjectStore confirmSwitches(ObjectStore store, Runnable confirmation) {
    return new InterceptingObjectStore(store) {
      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        // An earlier response names each stream, and an undelivered one would keep its connection.
        if (operation == Operation.OPEN_STREAM) {
          return request.get();
        }
        T response = request.get();
        long switchCount = selection.switchCount;
        if (confirmedSwitchCount != switchCount) {
          confirmation.run();
          confirmedSwitchCount = switchCount;
        }
        return response;
      }
    };
  }

  private Selection createSelection(long switchCount, long startNanos) {
    return new Selection(
        new StorePin(this::readReferenceKey).createReadCheck(), switchCount, startNanos);
  }

  /** If that read needs a new connection, the check of that one compares no further. */
  private Optional<StoredObject> readReferenceKey(String key) {
    ObjectStore store = referenceStore;
    if (store == null || IS_COMPARING.isBound()) {
      throw StorePin.createRefusal();
    }
    return ScopedValue.where(IS_COMPARING, true).call(() -> store.get(key));
  }

  private synchronized void resetRefusalCount() {
    refusalCount = 0;
  }

  private synchronized void recordRefusal(Selection refusing) {
    hasRefused = true;
    if (refusing.switchCount != selection.switchCount) {
      return;
    }
    long nowNanos = nanoClock.getAsLong();
    if (++refusalCount == 1) {
      firstRefusalNanos = nowNanos;
    }
    if (refusalCount >= MAX_REFUSAL_COUNT
        && nowNanos - firstRefusalNanos >= MIN_REFUSAL_SPAN.toNanos()) {
      LOGGER.warn(
          "{} new connections in a row reached another store; switching to it in {} s",
          refusalCount,
          SWITCH_DELAY.toSeconds());
      refusalCount = 0;
      selection = createSelection(refusing.switchCount + 1, nowNanos + SWITCH_DELAY.toNanos());
    }
  }
}
