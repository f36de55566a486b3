package io.roost.client.connection;

import io.roost.client.rpc.Backoff;
import io.roost.client.rpc.CallListener;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.FailureDetector;
import io.roost.client.rpc.FleetLatency;
import io.roost.protocol.Deadline;
import io.roost.protocol.HostPort;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Request;
import io.roost.protocol.wire.Requests;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one reader, which are opened on first use. Thread-safe.
 *
 * <p>A reader has one to a peer for each of its event loops, so that a reply arrives on the calling
 * loop. A client uses the first one without a backlog. So its requests share packets and frames
 * while one event loop of the reader keeps up, and spread over more loops when it does not.
 */
public final class ReaderEndpoint implements Endpoint {
  /** Under 1 ms of a reader's event loop. */
  private static final int MAX_BACKLOG_ID_COUNT = 4096;

  private static final int MIN_CLIENT_CONNECTION_COUNT = 8;

  final ConnectionOptions options;
  final long incarnation;
  final @Nullable StoreBinding storeBinding;

  private final HostPort address;
  private final ReaderConnection[] connections;

  /** An estimate, since threads may race. */
  private int usedConnectionCount;

  private final FailureDetector failureDetector;

  /** Whether a probe is in flight or scheduled, as one is while the reader is unresponsive. */
  private final AtomicBoolean isProbing = new AtomicBoolean();

  /** The instant of the last response to a call, on any connection. */
  private volatile long responseNanos =
      System.nanoTime() - FleetLatency.MAX_READ_IDLE_TIMEOUT_NANOS;

  /** When the reader last became unresponsive. */
  private volatile long unresponsiveSinceNanos;

  volatile boolean acceptsParts;
  private volatile boolean isRetired;

  ReaderEndpoint(
      HostPort address,
      long incarnation,
      ConnectionOptions options,
      @Nullable StoreBinding storeBinding,
      FailureDetector failureDetector,
      List<ConnectionScheduler> schedulers,
      int firstSchedulerIndex) {
    this.address = address;
    this.incarnation = incarnation;
    this.options = options;
    this.storeBinding = storeBinding;
    this.failureDetector = failureDetector;
    int count = Math.max(schedulers.size(), isClient() ? MIN_CLIENT_CONNECTION_COUNT : 1);
    connections = new ReaderConnection[count];
    Arrays.setAll(
        connections,
        i ->
            new ReaderConnection(
                this, schedulers.get((firstSchedulerIndex + i) % schedulers.size())));
    usedConnectionCount = isClient() ? 1 : count;
  }

  @Override
  public HostPort getAddress() {
    return address;
  }

  @Override
  public FailureDetector getFailureDetector() {
    return failureDetector;
  }

  @Override
  public boolean acceptsParts() {
    return acceptsParts;
  }

  @Override
  public int getPendingCount() {
    int pendingCount = 0;
    for (int i = 0; i < usedConnectionCount; i++) {
      pendingCount += connections[i].estimatePendingCount();
    }
    return pendingCount;
  }

  @Override
  public <R> Cancellable startCall(
      Request<R> request, RequestContext context, CallListener<R> listener) {
    var call = new Call<>(selectConnection(), request, context, listener);
    call.connection.scheduler.submit(call);
    return call;
  }

  /** Returns false from a connection failure or read idle timeout until the next response. */
  public boolean isResponsive() {
    return failureDetector.isResponsive();
  }

  /**
   * Sends {@code request} for a caller that has an alternative: the future fails with {@link
   * UnreachableException} as soon as the reader is unresponsive. Cancelling it cancels the request.
   */
  public <T> CompletableFuture<T> sendWhileResponsive(Request<T> request, Duration timeout) {
    return sendWhileResponsive(request, createControlContext(timeout));
  }

  /** As the other {@code sendWhileResponsive}, on behalf of the request of {@code context}. */
  public <T> CompletableFuture<T> sendWhileResponsive(Request<T> request, RequestContext context) {
    return new ReplyFuture<T>(true).start(request, context);
  }

  /** A silent reader ends such a call by the read idle timeout, or by the reconnection. */
  private static RequestContext createUnlimitedContext() {
    return RequestContext.of(Deadline.createUnlimited(System.nanoTime()), RequestClass.CONTROL);
  }

  private static RequestContext createControlContext(Duration timeout) {
    return RequestContext.of(Deadline.after(timeout), RequestClass.CONTROL);
  }

  /** Sends {@code request}, and waits for an unresponsive reader until {@code timeout}. */
  public <T> CompletableFuture<T> send(Request<T> request, Duration timeout) {
    return new ReplyFuture<T>(false).start(request, createControlContext(timeout));
  }

  /** Sends {@code check} together with those that are queued beside it. */
  public void submitCheck(SingleCheck<?> check) {
    selectConnection().checkQueue.add(check);
  }

  private ReaderConnection selectConnection() {
    if (isClient()) {
      return selectByBacklog();
    }
    for (ReaderConnection connection : connections) {
      if (connection.scheduler.eventLoop.inEventLoop()) {
        return connection;
      }
    }
    return connections[0];
  }

  private ReaderConnection selectByBacklog() {
    int bestIndex = 0;
    int bestBacklog = connections[0].estimateBacklog();
    for (int i = 1; i < connections.length && bestBacklog >= MAX_BACKLOG_ID_COUNT; i++) {
      int backlog = connections[i].estimateBacklog();
      if (backlog < bestBacklog) {
        bestIndex = i;
        bestBacklog = backlog;
      }
    }
    if (bestIndex >= usedConnectionCount) {
      usedConnectionCount = bestIndex + 1;
    }
    return connections[bestIndex];
  }

  private boolean isClient() {
    return storeBinding != null;
  }

  /** Returns for how long {@link #isResponsive} has been false. */
  public long getUnresponsiveNanos() {
    return isResponsive() ? 0 : System.nanoTime() - unresponsiveSinceNanos;
  }

  void markUnresponsive() {
    if (isResponsive()) {
      unresponsiveSinceNanos = System.nanoTime();
    }
    failureDetector.setResponsive(false);
    if (isProbing.compareAndSet(false, true)) {
      sendProbe(0);
    }
  }

  /** Any response ends the bypass, because a probe waits behind the backlog of a slow reader. */
  void recordResponse(long nowNanos) {
    if (responseNanos != nowNanos) {
      responseNanos = nowNanos;
    }
    if (!failureDetector.isResponsive()) {
      failureDetector.setResponsive(true);
    }
  }

  boolean hasRespondedSince(long startNanos) {
    return responseNanos - startNanos > 0;
  }

  boolean isRetired() {
    return isRetired;
  }

  void retire() {
    isRetired = true;
    for (ReaderConnection connection : connections) {
      connection.scheduler.execute(connection::closeIfIdle);
    }
  }

  private void sendProbe(int failureCount) {
    if (isRetired) {
      return;
    }
    ConnectionScheduler scheduler = selectConnection().scheduler;
    long delayNanos =
        Backoff.computeDelayNanos(FleetLatency.MIN_READ_IDLE_TIMEOUT_NANOS / 2, failureCount);
    var unused =
        new ReplyFuture<Boolean>(false)
            .start(Requests.PING, createUnlimitedContext())
            .whenComplete((reply, failure) -> {
              if (failure == null) {
                isProbing.set(false);
                failureDetector.setResponsive(true);
              } else {
                var unusedTimer = scheduler.schedule(() -> sendProbe(failureCount + 1), delayNanos);
              }
            });
  }

  @Override
  public String toString() {
    return address.toString();
  }

  private final class ReplyFuture<T> extends CompletableFuture<T> implements CallListener<T> {
    private final boolean failsIfUnresponsive;
    private volatile @Nullable Cancellable call;

    ReplyFuture(boolean failsIfUnresponsive) {
      this.failsIfUnresponsive = failsIfUnresponsive;
    }

    CompletableFuture<T> start(Request<T> request, RequestContext context) {
      call = startCall(request, context, this);
      return this;
    }

    @Override
    public void onReply(T reply, int epoch) {
      complete(reply);
    }

    @Override
    public void onFailure(RoostException failure) {
      completeExceptionally(failure);
    }

    @Override
    public boolean onUnresponsive() {
      if (failsIfUnresponsive) {
        cancelCall();
        onFailure(new UnreachableException(address, "does not answer pings", null));
      }
      return true;
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      cancelCall();
      return super.cancel(mayInterruptIfRunning);
    }

    private void cancelCall() {
      Cancellable startedCall = call;
      if (startedCall != null && !isDone()) {
        startedCall.cancel();
      }
    }
  }
}
