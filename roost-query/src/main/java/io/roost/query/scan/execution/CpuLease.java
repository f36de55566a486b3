package io.roost.query.scan.execution;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * One scan thread's use of the CPU permits that all scans share.
 *
 * <p>The thread yields after each short time slice, so an event loop on the same core waits for one
 * slice at most. A lower scheduling priority would not do: a starved thread delays every safepoint,
 * and with it the event loops.
 */
final class CpuLease implements AutoCloseable {
  private static final long SLICE_NANOS = 200_000;

  /** Slices between handovers of the permit to another scan, each of which costs a wake-up. */
  private static final int SLICES_PER_LEASE = 10;

  /** The pause after each slice while the reader refuses checks for lack of CPU time. */
  private static final long SATURATED_PAUSE_MILLIS = 4;

  private final Semaphore permits;
  private final BooleanSupplier isSaturated;
  private boolean held;
  private long sliceStartNanos;
  private int sliceCount;

  CpuLease(Semaphore permits, BooleanSupplier isSaturated) {
    this.isSaturated = isSaturated;
    this.permits = permits;
  }

  /** Call before each small unit of work: takes a permit if needed and observes cancellation. */
  void renewLease() throws InterruptedException {
    if (held) {
      if (System.nanoTime() - sliceStartNanos < SLICE_NANOS) {
        return;
      }
      // A short scan would hold the permit far longer for the pause than for its work.
      if (sliceCount >= SLICES_PER_LEASE && isSaturated.getAsBoolean()) {
        Thread.sleep(SATURATED_PAUSE_MILLIS);
      }
      if (++sliceCount % SLICES_PER_LEASE == 0) {
        close();
      }
      yieldCore();
    }
    if (!held) {
      permits.acquire();
      held = true;
    }
    sliceStartNanos = System.nanoTime();
  }

  /** Returns the result of {@code future}, holding no permit while it waits. */
  <T> T awaitResult(Future<T> future) throws InterruptedException, ExecutionException {
    if (!future.isDone()) {
      close();
    }
    T result = future.get();
    renewLease();
    return result;
  }

  /** Returns the permit until the next {@link #renewLease}. */
  @Override
  public void close() {
    if (held) {
      held = false;
      permits.release();
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // Affects latency only, never correctness.
  private static void yieldCore() {
    Thread.yield();
  }
}
