package io.roost.writer.service;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Limits concurrent loads, and refuses new ones during a drain. Thread-safe. */
final class LoadAdmission {
  /**
   * Small updates and version reads have their own limit, because hundreds wait for each version of
   * a busy segment.
   */
  static final int MAX_SMALL_ADDITION_COUNT = 4096;

  private static final int RETRY_AFTER_MILLIS = 1000;

  private final int maxLoadCount;
  private int activeCount;
  private int smallCount;
  private boolean isDraining;

  LoadAdmission(int maxLoadCount) {
    this.maxLoadCount = maxLoadCount;
  }

  synchronized void checkNotDraining() {
    if (isDraining) {
      throw createRefusal("The writer is shutting down");
    }
  }

  synchronized void admitLoad(boolean isSmall) {
    checkNotDraining();
    if (isSmall) {
      if (smallCount == MAX_SMALL_ADDITION_COUNT) {
        throw createRefusal("The writer is at its limit of " + smallCount + " waiting updates");
      }
      smallCount++;
    } else if (activeCount - smallCount == maxLoadCount) {
      throw createRefusal("The writer is at its limit of " + maxLoadCount + " concurrent loads");
    }
    activeCount++;
  }

  synchronized void finishLoad(boolean isSmall) {
    smallCount -= isSmall ? 1 : 0;
    activeCount--;
    notifyAll();
  }

  synchronized int getActiveCount() {
    return activeCount;
  }

  /** Waits for the admitted loads, and returns whether all of them ended within {@code timeout}. */
  synchronized boolean drainLoads(Duration timeout) throws InterruptedException {
    isDraining = true;
    long deadline = System.nanoTime() + timeout.toNanos();
    while (activeCount > 0 && deadline - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
    return activeCount == 0;
  }

  private static RoostException createRefusal(String message) {
    return new RoostException(ErrorCode.OVERLOADED, message, RETRY_AFTER_MILLIS, Map.of(), null);
  }
}
