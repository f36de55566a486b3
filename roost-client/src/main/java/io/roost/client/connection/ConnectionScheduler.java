package io.roost.client.connection;

import io.netty.channel.EventLoop;
import io.roost.client.rpc.FleetLatency;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs the connections of one event loop. A batch of calls costs one wake-up and one write per
 * connection, and a single timer, which stops when no call is in flight, serves all connections.
 *
 * <p>Calls and cancellations are always queued, even on the event loop, so a callback never
 * re-enters a connection.
 */
final class ConnectionScheduler {
  /** Bounds the timer's rate, and so is the resolution of every deadline. */
  static final long MIN_TIMER_DELAY_NANOS = 1_000_000;

  /** Bounds the time between two socket reads while callers keep submitting. */
  private static final int MAX_BATCH_SIZE = 1024;

  /** Requests that wait for the event loop. */
  interface Submission {
    void send(long nowNanos);

    /** May run on any thread. */
    void failAsClosed();
  }

  final EventLoop eventLoop;
  final FleetLatency fleetLatency;

  private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isSendScheduled = new AtomicBoolean();
  private final Runnable sendTask = this::sendBatch;
  private final List<ReaderConnection> unflushedConnections = new ArrayList<>();
  private final List<ReaderConnection> monitoredConnections = new ArrayList<>();
  private @Nullable Future<?> timer;
  private long timerDueNanos;
  private volatile boolean isClosed;

  ConnectionScheduler(EventLoop eventLoop, FleetLatency fleetLatency) {
    this.eventLoop = eventLoop;
    this.fleetLatency = fleetLatency;
  }

  void submit(Submission submission) {
    submissions.add(submission);
    if (isClosed) {
      failSubmissions();
    } else {
      scheduleSend();
    }
  }

  void execute(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException shutDown) {
      isClosed = true;
      failSubmissions();
    }
  }

  /** Runs {@code task} after a delay. Returns null if the scheduler is closed. */
  @Nullable Future<?> schedule(Runnable task, long delayNanos) {
    return isClosed || eventLoop.isShuttingDown()
        ? null
        : eventLoop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  /** Flushes {@code connection} at the end of the current batch, or of one that it starts. */
  void requestFlush(ReaderConnection connection) {
    unflushedConnections.add(connection);
    scheduleSend();
  }

  /**
   * Calls {@link ReaderConnection#checkTimeouts} whenever the timer fires, until it returns false.
   */
  void startMonitoring(ReaderConnection connection) {
    monitoredConnections.add(connection);
  }

  /** Makes the timer fire within {@code delayNanos}. */
  void armTimer(long nowNanos, long delayNanos) {
    long boundedDelayNanos = Math.max(delayNanos, MIN_TIMER_DELAY_NANOS);
    if (timer != null) {
      if (timerDueNanos - nowNanos <= boundedDelayNanos) {
        return;
      }
      timer.cancel(false);
    }
    timerDueNanos = nowNanos + boundedDelayNanos;
    timer = schedule(this::runTimer, boundedDelayNanos);
  }

  void close() {
    isClosed = true;
    failSubmissions();
    execute(() -> monitoredConnections.forEach(ReaderConnection::close));
  }

  private void scheduleSend() {
    if (!isSendScheduled.get() && isSendScheduled.compareAndSet(false, true)) {
      execute(sendTask);
    }
  }

  private void sendBatch() {
    long nowNanos = System.nanoTime();
    Submission submission;
    for (int i = 0; i < MAX_BATCH_SIZE && (submission = submissions.poll()) != null; i++) {
      submission.send(nowNanos);
    }
    unflushedConnections.forEach(ReaderConnection::flush);
    unflushedConnections.clear();
    isSendScheduled.set(false);
    if (!submissions.isEmpty()) {
      // A scheduled task runs after the next socket poll, whereas execute could precede it.
      isSendScheduled.set(true);
      var unused = schedule(sendTask, 0);
    }
  }

  private void runTimer() {
    if (System.nanoTime() - timerDueNanos > MIN_TIMER_DELAY_NANOS) {
      // This process was paused, so the sockets are polled before any reader is judged.
      timer = schedule(this::checkTimeouts, 0);
    } else {
      checkTimeouts();
    }
  }

  private void checkTimeouts() {
    timer = null;
    long nowNanos = System.nanoTime();
    monitoredConnections.removeIf(connection -> !connection.checkTimeouts(nowNanos));
    long delayNanos = Long.MAX_VALUE;
    for (ReaderConnection connection : monitoredConnections) {
      delayNanos = Math.min(delayNanos, connection.getTimerDelayNanos(nowNanos));
    }
    if (!monitoredConnections.isEmpty()) {
      armTimer(nowNanos, delayNanos);
    }
  }

  private void failSubmissions() {
    Submission submission;
    while ((submission = submissions.poll()) != null) {
      submission.failAsClosed();
    }
  }
}
