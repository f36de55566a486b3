package io.roost.cache.disk;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * Bounded queues of disk reads, which worker threads take in batches. Checks' reads go first.
 * Thread-safe.
 *
 * <p>A system call cannot be cancelled, so it fills its worker's own buffer, and a timer fails the
 * reads that take too long. A disk that hangs therefore holds only the workers, and while it holds
 * all of them, the pool refuses reads at once. The timer cannot tell a slow disk from a busy CPU,
 * so its timeout is long, and a worker reports a stall sooner if the kernel tells it of one.
 */
final class ReadPool<T extends ReadPool.Read> {
  static final Duration TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_QUEUED_READS = 16_384;
  private static final Executor TIMER =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  abstract static class Read {
    long deadlineNanos;

    /** Ends the read without a result, unless it has ended. Nothing touches its result later. */
    abstract void cancelRead();
  }

  /** A worker's reads in progress. */
  private final class Batch {
    final Thread thread = Thread.currentThread();
    List<T> reads = List.of();
    long startNanos;
    boolean isRunning;
    boolean isStuck;
  }

  private final int workerCount;

  private final FailureCounter failures;
  private final LongSupplier nanoClock;
  private final Deque<T> checkReads = new ArrayDeque<>();
  private final Deque<T> bulkReads = new ArrayDeque<>();
  private final List<Batch> batches = new ArrayList<>();
  private boolean isTimerScheduled;
  private boolean isClosed;
  private volatile boolean isBypassed;

  ReadPool(int workerCount, FailureCounter failures, LongSupplier nanoClock) {
    this.workerCount = workerCount;

    this.failures = failures;
    this.nanoClock = nanoClock;
  }

  boolean isBypassed() {
    return isBypassed;
  }

  void submitReads(List<T> reads, boolean isCheck) {
    long deadlineNanos = nanoClock.getAsLong() + TIMEOUT.toNanos();
    reads.forEach(read -> read.deadlineNanos = deadlineNanos);
    synchronized (this) {
      Deque<T> queue = isCheck ? checkReads : bulkReads;
      if (!isBypassed && queue.size() < MAX_QUEUED_READS) {
        queue.addAll(reads);
        scheduleTimer();
        wakeWorker();
        return;
      }
    }
    reads.forEach(Read::cancelRead);
  }

  /** Passes batches that weigh up to {@code maxWeight} to {@code reader}, until {@link #close}. */
  void runWorker(int maxWeight, ToIntFunction<T> weigher, Consumer<List<T>> reader) {
    var batch = new Batch();
    synchronized (this) {
      batches.add(batch);
    }
    while (true) {
      List<T> reads = takeReads(batch, maxWeight, weigher);
      if (reads.isEmpty()) {
        return;
      }
      try {
        reader.accept(reads);
      } catch (RuntimeException failure) {
        failures.recordFailure(DiskFailure.READ, failure.toString());
        reads.forEach(Read::cancelRead);
      }
    }
  }

  /** Cancels the calling worker's reads if they are {@link AsyncIo#STALL_TIMEOUT} old. */
  void reportStall() {
    synchronized (this) {
      long now = nanoClock.getAsLong();
      for (Batch batch : batches) {
        batch.isStuck |=
            batch.thread.equals(Thread.currentThread())
                && now - batch.startNanos >= AsyncIo.STALL_TIMEOUT.toNanos();
      }
    }
    applyTimeouts();
  }

  void close() {
    synchronized (this) {
      isClosed = true;
      notifyAll();
    }
    applyTimeouts();
  }

  private synchronized List<T> takeReads(Batch batch, int maxWeight, ToIntFunction<T> weigher) {
    batch.reads = List.of();
    batch.isRunning = false;
    batch.isStuck = false;
    isBypassed = isClosed;
    try {
      while (!isClosed && checkReads.isEmpty() && bulkReads.isEmpty()) {
        wait();
      }
    } catch (InterruptedException _) {
      return List.of();
    }
    List<T> reads = new ArrayList<>();
    Deque<T> queue = checkReads.isEmpty() ? bulkReads : checkReads;
    int weight = 0;
    while (!isClosed
        && !queue.isEmpty()
        && weight + weigher.applyAsInt(queue.peek()) <= maxWeight) {
      weight += weigher.applyAsInt(queue.peek());
      reads.add(queue.remove());
    }
    batch.reads = reads;
    batch.isRunning = true;
    batch.startNanos = nanoClock.getAsLong();
    wakeWorker();
    return reads;
  }

  private synchronized void wakeWorker() {
    if (!checkReads.isEmpty() || !bulkReads.isEmpty()) {
      notify();
    }
  }

  private void scheduleTimer() {
    if (!isTimerScheduled) {
      isTimerScheduled = true;
      TIMER.execute(() -> {
        synchronized (this) {
          isTimerScheduled = false;
        }
        applyTimeouts();
      });
    }
  }

  private void applyTimeouts() {
    List<T> expired = new ArrayList<>();
    synchronized (this) {
      long now = nanoClock.getAsLong();
      for (Batch batch : batches) {
        batch.isStuck |= batch.isRunning && now - batch.startNanos > TIMEOUT.toNanos();
        if (isClosed || batch.isStuck) {
          expired.addAll(batch.reads);
          batch.reads = List.of();
        }
      }
      isBypassed =
          isClosed || batches.stream().filter(batch -> batch.isStuck).count() == workerCount;
      for (Deque<T> queue : List.of(checkReads, bulkReads)) {
        while (!queue.isEmpty() && (isBypassed || now - queue.peek().deadlineNanos > 0)) {
          expired.add(queue.remove());
        }
      }
      if (!expired.isEmpty() && !isClosed) {
        failures.recordFailure(
            DiskFailure.TIMEOUT, "the device took over 50 ms for a check, or a read took 1 s");
      }

      if (!checkReads.isEmpty()
          || !bulkReads.isEmpty()
          || batches.stream().anyMatch(batch -> batch.isRunning && !batch.isStuck)) {
        scheduleTimer();
      }
    }
    expired.forEach(Read::cancelRead);
  }
}
