package io.roost.client.connection;

import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Request;
import io.roost.protocol.wire.Requests;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One reader as its callers see it. It connects on first use, with one socket for each event loop
 * that calls it, so that a reply arrives on the caller's own loop. Thread-safe.
 */
public final class ReaderEndpoint {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);
  private static final int MIN_PROBE_DELAY_MILLIS = 25;
  private static final int MAX_PROBE_DELAY_MILLIS = 500;

  final ConnectionOptions options;
  final long incarnation;

  private final HostPort address;
  private final ReaderConnection[] connections;
  private final int defaultConnectionIndex;

  /** Exactly one probe is in flight or scheduled while this is false, until retirement. */
  private final AtomicBoolean isResponsive = new AtomicBoolean(true);

  private volatile boolean isRetired;

  ReaderEndpoint(
      HostPort address,
      long incarnation,
      ConnectionOptions options,
      List<ConnectionScheduler> schedulers,
      int defaultConnectionIndex) {
    this.address = address;
    this.incarnation = incarnation;
    this.options = options;
    this.defaultConnectionIndex = defaultConnectionIndex;
    this.connections =
        schedulers.stream()
            .map(scheduler -> new ReaderConnection(this, scheduler))
            .toArray(ReaderConnection[]::new);
  }

  public HostPort getAddress() {
    return address;
  }

  /** Returns false from a connection failure or silence until the reader answers a probe. */
  public boolean isResponsive() {
    return isResponsive.get();
  }

  /**
   * Sends {@code request} for a caller that has an alternative: the future fails with {@link
   * UnreachableException} as soon as the reader is silent. Cancelling it cancels the request.
   */
  public <T> CompletableFuture<T> send(Request<T> request) {
    return new ReplyFuture<>(request, DEFAULT_TIMEOUT, true).start();
  }

  /** As {@link #send(Request)}, but waits for a silent reader until {@code timeout}. */
  public <T> CompletableFuture<T> send(Request<T> request, Duration timeout) {
    return new ReplyFuture<>(request, timeout, false).start();
  }

  ReaderConnection getConnection() {
    for (ReaderConnection connection : connections) {
      if (connection.scheduler.eventLoop.inEventLoop()) {
        return connection;
      }
    }
    return connections[defaultConnectionIndex];
  }

  /** Called on the event loop of the connection that failed, which then carries the probes. */
  void markUnresponsive() {
    if (isResponsive.compareAndSet(true, false)) {
      sendProbe(MIN_PROBE_DELAY_MILLIS);
    }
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

  private void sendProbe(int retryDelayMillis) {
    if (isRetired) {
      return;
    }
    ConnectionScheduler scheduler = getConnection().scheduler;
    int nextDelayMillis = Math.min(2 * retryDelayMillis, MAX_PROBE_DELAY_MILLIS);
    var unused =
        send(Requests.PING, DEFAULT_TIMEOUT)
            .whenComplete((reply, failure) -> {
              if (failure == null) {
                isResponsive.set(true);
              } else {
                scheduler.schedule(() -> sendProbe(nextDelayMillis), retryDelayMillis);
              }
            });
  }

  @Override
  public String toString() {
    return address.toString();
  }

  private final class ReplyFuture<T> extends CompletableFuture<T> {
    private final Call<T> call;

    ReplyFuture(Request<T> request, Duration timeout, boolean failsOnSilence) {
      call =
          new Call<>(ReaderEndpoint.this, request, System.nanoTime() + timeout.toNanos()) {
            @Override
            protected void onReply(T reply, int memberListHash) {
              complete(reply);
            }

            @Override
            protected void onFailure(RoostException failure) {
              completeExceptionally(failure);
            }

            @Override
            protected boolean onSilence() {
              if (failsOnSilence) {
                this.cancel();
                onFailure(new UnreachableException(address, "does not answer pings", null));
              }
              return true;
            }
          };
    }

    CompletableFuture<T> start() {
      call.start();
      return this;
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      if (!isDone()) {
        call.cancel();
      }
      return super.cancel(mayInterruptIfRunning);
    }
  }
}
