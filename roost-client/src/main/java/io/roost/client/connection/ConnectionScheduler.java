package io.roost.client.connection;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;

/**
 * Runs the connections of one event loop. A batch of calls costs one wake-up and one write per
 * connection, and a single timer, which stops when no call is in flight, serves all connections.
 *
 * <p>Calls and cancellations are always queued, even on the event loop, so a callback never
 * re-enters a connection.
 */
final class ConnectionScheduler {
  static final int TICK_MILLIS = 10;

  /** Bounds the time between two socket reads while callers keep submitting. */
  private static final int MAX_BATCH_SIZE = 1024;

  final EventLoop eventLoop;
  final SilenceThreshold silenceThreshold;

  private final Queue<Call<?>> submittedCalls = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isSendScheduled = new AtomicBoolean();
  private final Runnable sendTask = this::sendBatch;
  private final List<ReaderConnection> unflushedConnections = new ArrayList<>();
  private final List<ReaderConnection> monitoredConnections = new ArrayList<>();
  private volatile boolean isClosed;

  ConnectionScheduler(EventLoop eventLoop, IntSupplier readerCount) {
    this.eventLoop = eventLoop;
    this.silenceThreshold = new SilenceThreshold(readerCount, System.nanoTime());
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

  /** Runs {@code task} after a delay, unless the scheduler is closed. */
  void schedule(Runnable task, long delayMillis) {
    if (!isClosed && !eventLoop.isShuttingDown()) {
      var unused = eventLoop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  /** Flushes {@code connection} at the end of the current batch, or of one that it starts. */
  void requestFlush(ReaderConnection connection) {
    unflushedConnections.add(connection);
    scheduleSend();
  }

  /** Calls {@link ReaderConnection#checkTimeouts} on every tick until it returns false. */
  void startMonitoring(ReaderConnection connection) {
    if (monitoredConnections.isEmpty()) {
      schedule(this::runTick, TICK_MILLIS);
    }
    monitoredConnections.add(connection);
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
      if (call.deadlineNanos - nowNanos > 0 || call.isCancelled) {
        call.connection.send(call);
      } else {
        call.onFailure(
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
      schedule(sendTask, 0);
    }
  }

  private void runTick() {
    long nowNanos = System.nanoTime();
    monitoredConnections.removeIf(connection -> !connection.checkTimeouts(nowNanos));
    if (!monitoredConnections.isEmpty()) {
      schedule(this::runTick, TICK_MILLIS);
    }
  }

  private void failSubmittedCalls() {
    Call<?> call;
    while ((call = submittedCalls.poll()) != null) {
      call.onFailure(call.connection.createClosedError());
    }
  }
}
