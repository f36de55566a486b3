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
 * after the retry hint. No failure of one reader cancels an attempt on another.
 *
 * <p>Invariant: until the future completes, an attempt is in flight or a round is scheduled. The
 * lock guards the mutable fields, also of the attempts, and is never held while the future
 * completes.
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

  /** The newest of the current round's attempts and of those that were in flight at its start. */
  private @Nullable Attempt lastAttempt;

  private boolean isRoundScheduled;

  /** The first failure that allows no retry. It is the result unless an attempt still succeeds. */
  private @Nullable RoostException finalFailure;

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

  void start() {
    startAttempt(dispatcher.router.chooseEndpoint(slot), AttemptListener.Kind.FIRST);
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    boolean isCancelled = super.cancel(mayInterruptIfRunning);
    cancelAttempts();
    return isCancelled;
  }

  private void startAttempt(ReaderEndpoint endpoint, AttemptListener.Kind kind) {
    Attempt attempt;
    synchronized (this) {
      if (isDone()) {
        return;
      }
      attempt = new Attempt(endpoint, lastAttempt);
      lastAttempt = attempt;
    }
    dispatcher.attemptListener.onAttempt(endpoint.getAddress(), kind);
    attempt.start();
  }

  /** Returns whether other attempts remain in flight. */
  private synchronized boolean finishAttempt(Attempt attempt) {
    attempt.isFinished = true;
    return skipFinishedAttempts(lastAttempt) != null;
  }

  private @Nullable Attempt skipFinishedAttempts(@Nullable Attempt newest) {
    Attempt attempt = newest;
    while (attempt != null && attempt.isFinished) {
      attempt = attempt.previous;
    }
    return attempt;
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

  private void handleReply(Attempt attempt, Reply<V> reply) {
    tracked.recordVersions(reply);
    dispatcher.hedgeBudget.recordReply();
    dispatcher.retryPacer.recordReply(System::nanoTime);
    complete(new QueryResult<>(tracked.expression, reply, valueMapper.apply(reply.getValue())));
    if (finishAttempt(attempt)) {
      cancelAttempts();
    }
  }

  private void handleFailure(Attempt attempt, RoostException failure) {
    finishAttempt(attempt);
    if (dispatcher.isClosed()) {
      failQuery(failure);
      return;
    }
    switch (failure.getCode()) {
      case READER_UNAVAILABLE -> failOver(failure, MAX_ATTEMPTS_PER_ROUND);
      case STORE_UNAVAILABLE -> failOver(failure, MAX_STORE_FAILOVER_ATTEMPTS);
      case OVERLOADED -> scheduleRound(failure);
      case CORRUPT_DATA, INTERNAL, UNAUTHENTICATED -> failAfterLastAttempt(failure);
      default -> failQuery(failure); // Every reader would report the same error.
    }
  }

  private void failQuery(RoostException failure) {
    failure.getVersions().forEach(tracked.tracker::recordDeletion);
    completeExceptionally(failure);
    cancelAttempts();
  }

  private void failAfterLastAttempt(RoostException failure) {
    RoostException result;
    synchronized (this) {
      result = finalFailure == null ? failure : finalFailure;
      finalFailure = result;
      if (skipFinishedAttempts(lastAttempt) != null) {
        return;
      }
    }
    failQuery(result);
  }

  private void failOver(RoostException failure, int maxAttemptCount) {
    ReaderEndpoint alternative = findAlternative(maxAttemptCount);
    if (alternative != null) {
      startAttempt(alternative, AttemptListener.Kind.RETRY);
    } else {
      scheduleRound(failure);
    }
  }

  /** Does not wait for the attempts in flight, because a silent reader may never answer. */
  private void scheduleRound(RoostException failure) {
    long hintNanos =
        TimeUnit.MILLISECONDS.toNanos(
            Math.max(failure.getRetryAfterMillis(), MIN_RETRY_DELAY_MILLIS));
    long delayNanos = hintNanos + ThreadLocalRandom.current().nextLong(hintNanos / 2);
    boolean canRetry;
    synchronized (this) {
      if (isRoundScheduled || isDone()) {
        return;
      }
      if (failure.getCode() == ErrorCode.OVERLOADED) {
        delayNanos <<= Math.min(refusalCount++, MAX_BACKOFF_SHIFT);
      } else {
        unavailableNanos += delayNanos;
      }
      long nowNanos = System.nanoTime();
      OptionalLong pacingNanos =
          unavailableNanos <= dispatcher.checkTimeoutNanos
              ? dispatcher.retryPacer.reserveDelay(nowNanos, deadlineNanos - nowNanos - delayNanos)
              : OptionalLong.empty();
      delayNanos += pacingNanos.orElse(0);
      canRetry = pacingNanos.isPresent();
      isRoundScheduled = canRetry;
    }
    if (canRetry) {
      CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(this::startNextRound);
    } else {
      failAfterLastAttempt(failure);
    }
  }

  /** Makes every reader eligible again that has no attempt in flight. */
  private void startNextRound() {
    boolean hasAttemptInFlight;
    synchronized (this) {
      isRoundScheduled = false;
      lastAttempt = skipFinishedAttempts(lastAttempt);
      for (Attempt attempt = lastAttempt; attempt != null; attempt = attempt.previous) {
        attempt.previous = skipFinishedAttempts(attempt.previous);
      }
      hasAttemptInFlight = lastAttempt != null;
    }
    ReaderEndpoint endpoint =
        hasAttemptInFlight
            ? findAlternative(MAX_ATTEMPTS_PER_ROUND)
            : dispatcher.router.chooseEndpoint(slot);
    if (endpoint != null) {
      startAttempt(endpoint, AttemptListener.Kind.RETRY);
    }
  }

  private final class Attempt extends Call<Reply<V>> {
    private @Nullable Attempt previous;
    private boolean isFinished;

    Attempt(ReaderEndpoint endpoint, @Nullable Attempt previous) {
      super(endpoint, PendingQuery.this.request, PendingQuery.this.deadlineNanos);
      this.previous = previous;
    }

    @Override
    protected void onReply(Reply<V> reply, int memberListHash) {
      dispatcher.router.refreshMembers(getEndpoint(), memberListHash);
      int expectedCount = tracked.expression.getSegmentCount();
      if (reply.getSegmentCount() == expectedCount) {
        handleReply(this, reply);
      } else {
        String message =
            "reply has " + reply.getSegmentCount() + " versions, expected " + expectedCount;
        handleFailure(this, new RoostException(ErrorCode.INTERNAL, message));
      }
    }

    @Override
    protected void onFailure(RoostException failure) {
      handleFailure(this, failure);
    }

    @Override
    protected boolean onSilence() {
      ReaderEndpoint alternative = findAlternative(MAX_ATTEMPTS_PER_ROUND);
      if (alternative == null || !dispatcher.hedgeBudget.tryAcquire()) {
        return false;
      }
      startAttempt(alternative, AttemptListener.Kind.HEDGE);
      return true;
    }
  }
}
