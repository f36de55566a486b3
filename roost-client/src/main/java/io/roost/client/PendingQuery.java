package io.roost.client;

import io.roost.client.connection.Call;
import io.roost.client.connection.ReaderEndpoint;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One query with its failovers, hedges and retries. Queries are read-only, so any attempt's reply
 * is a correct answer.
 *
 * <p>Attempts run in rounds. A round starts at the slot's first responsive choice and moves on at
 * once when a reader is unreachable or cut off from the store. A silent reader keeps its attempt
 * while a hedge goes to the next choice. An overloaded reader is not bypassed, because the next
 * choice would forward to it or repeat its store reads. When a round has failed, the next starts
 * after the retry hint.
 *
 * <p>Invariant: until the future completes, an attempt is in flight or a round is scheduled. The
 * lock guards the attempt list and is never held while the future completes.
 */
final class PendingQuery<V, T> extends CompletableFuture<QueryResult<T>> {
  /** Bounds the extra load of a store outage, which every reader reports. */
  private static final int MAX_STORE_FAILOVER_ATTEMPTS = 3;

  private static final int MAX_ATTEMPTS_PER_ROUND = 16;
  private static final int MIN_RETRY_DELAY_MILLIS = 5;

  /** Each refusal for overload doubles the delay, up to 8 times the hint. */
  private static final int MAX_BACKOFF_SHIFT = 3;

  private final QueryDispatcher dispatcher;
  private final TrackedExpression tracked;
  private final Request<Reply<V>> request;
  private final Function<V, T> valueMapper;
  private final int slot;
  private final long deadlineNanos;

  /** The newest attempt of the current round. */
  private @Nullable Attempt lastAttempt;

  private int activeAttemptCount;
  private int refusalCount;

  /** The total retry delay for failures other than overload. */
  private long unavailableNanos;

  PendingQuery(
      QueryDispatcher dispatcher,
      TrackedExpression tracked,
      Request<Reply<V>> request,
      Function<V, T> valueMapper,
      int slot,
      long timeoutNanos) {
    this.dispatcher = dispatcher;
    this.tracked = tracked;
    this.request = request;
    this.valueMapper = valueMapper;
    this.slot = slot;
    this.deadlineNanos = System.nanoTime() + timeoutNanos;
  }

  void startRound() {
    startAttempt(dispatcher.router.chooseEndpoint(slot));
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    boolean isCancelled = super.cancel(mayInterruptIfRunning);
    cancelAttempts();
    return isCancelled;
  }

  private void startAttempt(ReaderEndpoint endpoint) {
    Attempt attempt;
    synchronized (this) {
      if (isDone()) {
        return;
      }
      attempt = new Attempt(endpoint, lastAttempt);
      lastAttempt = attempt;
      activeAttemptCount++;
    }
    attempt.start();
  }

  /** Returns whether other attempts remain in flight. */
  private synchronized boolean finishAttempt() {
    return --activeAttemptCount > 0;
  }

  private synchronized List<Attempt> listAttempts() {
    List<Attempt> attempts = new ArrayList<>();
    for (Attempt attempt = lastAttempt; attempt != null; attempt = attempt.previous) {
      attempts.add(attempt);
    }
    return attempts;
  }

  private void cancelAttempts() {
    listAttempts().forEach(Attempt::cancel);
  }

  private @Nullable ReaderEndpoint findAlternative(int maxAttemptCount) {
    List<ReaderEndpoint> tried = listAttempts().stream().map(Attempt::getEndpoint).toList();
    return tried.size() < maxAttemptCount && deadlineNanos - System.nanoTime() > 0
        ? dispatcher.router.findEndpoint(slot, tried)
        : null;
  }

  private void handleReply(Reply<V> reply) {
    tracked.recordVersions(reply);
    dispatcher.hedgeBudget.recordReply();
    dispatcher.retryPacer.recordReply(System::nanoTime);
    complete(new QueryResult<>(tracked.expression, reply, valueMapper.apply(reply.getValue())));
    if (finishAttempt()) {
      cancelAttempts();
    }
  }

  private void handleFailure(RoostException failure) {
    if (!failure.getCode().isRetryable() || dispatcher.isClosed()) {
      failure.getVersions().forEach(tracked.tracker::recordDeletion);
      completeExceptionally(failure);
      cancelAttempts();
      return;
    }
    ReaderEndpoint alternative =
        switch (failure.getCode()) {
          case READER_UNAVAILABLE -> findAlternative(MAX_ATTEMPTS_PER_ROUND);
          case STORE_UNAVAILABLE -> findAlternative(MAX_STORE_FAILOVER_ATTEMPTS);
          default -> null;
        };
    finishAttempt();
    if (alternative != null) {
      startAttempt(alternative);
    } else {
      scheduleRound(failure);
    }
  }

  /** Ends the round, including attempts on silent readers, which may never answer. */
  private void scheduleRound(RoostException failure) {
    long hintNanos =
        TimeUnit.MILLISECONDS.toNanos(
            Math.max(failure.getRetryAfterMillis(), MIN_RETRY_DELAY_MILLIS));
    long delayNanos = hintNanos + ThreadLocalRandom.current().nextLong(hintNanos / 2);
    cancelAttempts();
    boolean canRetry;
    synchronized (this) {
      lastAttempt = null;
      if (failure.getCode() == ErrorCode.OVERLOADED) {
        delayNanos <<= Math.min(refusalCount++, MAX_BACKOFF_SHIFT);
      } else {
        unavailableNanos += delayNanos;
      }
      canRetry = unavailableNanos <= dispatcher.checkTimeoutNanos;
    }
    long nowNanos = System.nanoTime();
    OptionalLong pacingNanos =
        canRetry
            ? dispatcher.retryPacer.reserveDelay(nowNanos, deadlineNanos - nowNanos - delayNanos)
            : OptionalLong.empty();
    if (pacingNanos.isPresent()) {
      delayNanos += pacingNanos.getAsLong();
      CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(this::startRound);
    } else {
      completeExceptionally(failure);
    }
  }

  private final class Attempt extends Call<Reply<V>> {
    private final @Nullable Attempt previous;

    Attempt(ReaderEndpoint endpoint, @Nullable Attempt previous) {
      super(endpoint, PendingQuery.this.request, PendingQuery.this.deadlineNanos);
      this.previous = previous;
    }

    @Override
    protected void onReply(Reply<V> reply, int memberListHash) {
      dispatcher.router.refreshMembers(getEndpoint(), memberListHash);
      int expectedCount = tracked.expression.getSegmentCount();
      if (reply.getSegmentCount() == expectedCount) {
        handleReply(reply);
      } else {
        String message =
            "reply has " + reply.getSegmentCount() + " versions, expected " + expectedCount;
        handleFailure(new RoostException(ErrorCode.INTERNAL, message));
      }
    }

    @Override
    protected void onFailure(RoostException failure) {
      // An attempt of an earlier round can fail before its cancellation takes effect.
      if (listAttempts().contains(this)) {
        handleFailure(failure);
      }
    }

    @Override
    protected boolean onSilence() {
      ReaderEndpoint alternative = findAlternative(MAX_ATTEMPTS_PER_ROUND);
      if (alternative == null || !dispatcher.hedgeBudget.tryAcquire()) {
        return false;
      }
      startAttempt(alternative);
      return true;
    }
  }
}
