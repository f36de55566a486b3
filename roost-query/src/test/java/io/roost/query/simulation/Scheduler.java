package io.roost.query.simulation;

import io.roost.storage.TimeSource;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/**
 * Runs blocking code deterministically on a virtual clock.
 *
 * <p>Invariant: exactly one task's thread runs at a time. A task yields only in {@link #sleep}, to
 * the task with the earliest wake-up time, so it must not sleep while holding a contended lock.
 */
final class Scheduler implements TimeSource {
  private record WakeUp(long timeMillis, long order, Semaphore permit) {}

  private final Queue<WakeUp> wakeUps =
      new PriorityQueue<>(
          Comparator.comparingLong(WakeUp::timeMillis).thenComparingLong(WakeUp::order));
  private final Semaphore finished = new Semaphore(0);
  private long nowMillis = 1_800_000_000_000L;
  private long wakeUpCount;
  private Throwable firstFailure;

  @Override
  public long nanoTime() {
    return nowMillis * 1_000_000;
  }

  @Override
  public long currentTimeMillis() {
    return nowMillis;
  }

  @Override
  public void sleep(Duration duration) {
    Semaphore permit = scheduleWakeUp(duration);
    resumeNextTask();
    permit.acquireUninterruptibly();
  }

  /** Returns a view whose wall clock is ahead by {@code skewMillis}. */
  TimeSource createSkewedClock(LongSupplier skewMillis, String clockId) {
    return new TimeSource() {
      @Override
      public long nanoTime() {
        return Scheduler.this.nanoTime();
      }

      @Override
      public String getClockId() {
        return clockId;
      }

      @Override
      public long currentTimeMillis() {
        return nowMillis + skewMillis.getAsLong();
      }

      @Override
      public void sleep(Duration duration) {
        Scheduler.this.sleep(duration);
      }
    };
  }

  void startTask(Runnable task) {
    Semaphore permit = scheduleWakeUp(Duration.ZERO);
    Thread.startVirtualThread(() -> {
      permit.acquireUninterruptibly();
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        recordFailure(failure);
      } finally {
        resumeNextTask();
      }
    });
  }

  /** Fails the run without throwing, since the code under test could catch an exception. */
  void recordFailure(Throwable failure) {
    if (firstFailure == null) {
      firstFailure = failure;
    }
  }

  /** Runs until every task has ended, then throws the first recorded failure, if any. */
  void runTasks() {
    resumeNextTask();
    finished.acquireUninterruptibly();
    if (firstFailure != null) {
      throw new AssertionError(firstFailure.getMessage(), firstFailure);
    }
  }

  private Semaphore scheduleWakeUp(Duration delay) {
    Semaphore permit = new Semaphore(0);
    wakeUps.add(new WakeUp(nowMillis + Math.max(0, delay.toMillis()), wakeUpCount++, permit));
    return permit;
  }

  private void resumeNextTask() {
    WakeUp next = wakeUps.poll();
    if (next == null) {
      finished.release();
    } else {
      nowMillis = next.timeMillis();
      next.permit().release();
    }
  }
}
