package io.roost.client.connection;

import io.roost.client.rpc.CallListener;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.HedgedCall;
import io.roost.protocol.wire.Reply;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One check of one id. While its first attempt is on time, this object is all of its state. Any
 * other event gives it a {@link HedgedCall} of its own, which adopts that attempt.
 */
public final class SingleCheck<T> extends CompletableFuture<T> {
  final CheckSource<T> source;
  final int id;
  final long deadlineNanos;

  // The links of a CheckQueue.
  @Nullable SingleCheck<?> next;
  int queueLength;

  /** Receives the events of the first attempt once there is a call. Confined to the event loop. */
  private @Nullable CallListener<Reply<boolean[]>> attempt;

  private volatile @Nullable HedgedCall<Reply<boolean[]>, T> call;

  public SingleCheck(CheckSource<T> source, int id, long deadlineNanos) {
    this.source = source;
    this.id = id;
    this.deadlineNanos = deadlineNanos;
  }

  /** Returns the listener of the first attempt, and creates the call if there is none. */
  CallListener<Reply<boolean[]>> getAttempt(Endpoint reader, Endpoint.Cancellable firstAttempt) {
    if (attempt == null) {
      HedgedCall<Reply<boolean[]>, T> created = source.createCall(id, deadlineNanos);
      attempt = created.adoptAttempt(reader, firstAttempt);
      call = created;
      // Unlike whenComplete, handle wraps no failure in an exception with a stack trace.
      var unused =
          created.handle((result, failure) ->
              failure == null ? complete(result) : completeExceptionally(failure));
      if (isCancelled()) {
        created.cancel(false);
      }
    }
    return attempt;
  }

  /** Delivers the answer of the first attempt, on the event loop. */
  void deliverResult(T result) {
    complete(result);
    HedgedCall<Reply<boolean[]>, T> started = call;
    if (started != null) {
      started.completeCall(result);
    }
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    boolean isCancelled = super.cancel(mayInterruptIfRunning);
    HedgedCall<Reply<boolean[]>, T> started = call;
    if (started != null) {
      started.cancel(mayInterruptIfRunning);
    }
    return isCancelled;
  }
}
