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
  /** Bounds the timer's rate. */
  private static final long MIN_TIMER_DELAY_NANOS = 1_000_000;

  /** Bounds the time between two socket reads while callers keep submitting. */
  private static final int MAX_BATCH_SIZE = 1024;

  final EventLoop eventLoop;
  final FleetLatency fleetLatency;

  private final Queue<Call<?>> submittedCalls = new ConcurrentLinkedQueue<>();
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

  void submit(Call<?> call) {
    submittedCalls.add(call);
    if (isClosed) {
      failSubmittedCalls();
    } else {
      scheduleSend();
    }
  }

  void execute(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException shutDown) {
      isClosed = true;
      failSubmittedCalls();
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
    failSubmittedCalls();
    execute(() -> monitoredConnections.forEach(ReaderConnection::close));
  }

  private void scheduleSend() {
    if (!isSendScheduled.get() && isSendScheduled.compareAndSet(false, true)) {
      execute(sendTask);
    }
  }

  private void sendBatch() {
    long nowNanos = System.nanoTime();
    Call<?> call;
    for (int i = 0; i < MAX_BATCH_SIZE && (call = submittedCalls.poll()) != null; i++) {
      if (!call.context.deadline().isExpired(nowNanos) || call.isCancelled) {
        call.connection.send(call, nowNanos);
      } else {
        call.listener.onFailure(
            call.connection.createError(
                "was not sent the request, whose timeout expired in the client's send queue"));
      }
    }
    unflushedConnections.forEach(ReaderConnection::flush);
    unflushedConnections.clear();
    isSendScheduled.set(false);
    if (!submittedCalls.isEmpty()) {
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

  private void failSubmittedCalls() {
    Call<?> call;
    while ((call = submittedCalls.poll()) != null) {
      call.listener.onFailure(call.connection.createClosedError());
    }
  }
}
