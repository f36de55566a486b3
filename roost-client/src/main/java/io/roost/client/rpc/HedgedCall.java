package io.roost.client.rpc;

import io.roost.client.AttemptListener.Kind;
import io.roost.client.connection.Failures;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.protocol.Deadline;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One read-only request with its hedges, failovers and retries. The first reply is the result, and
 * no failure of one reader cancels an attempt on another.
 *
 * <p>An overdue attempt is hedged to a reader with a copy, and a refused one is retried on another
 * replica. Both need a token of the {@link RetryBudget}. Only an attempt whose connection has
 * failed is retried without one, because that adds no load. When no reader is left, a client starts
 * another round after the retry hint, but skips it if an overload has used up its permits. A reader
 * instead runs its {@link Fallback} or passes the refusal on, so that only one layer backs off.
 *
 * <p>Invariant: until the future completes, an attempt is in flight or a round is scheduled. The
 * lock guards the mutable fields, also of the attempts, and is never held while the future
 * completes or an attempt starts.
 *
 * @param <R> a reader's reply
 * @param <T> the result
 */
public abstract class HedgedCall<R, T> extends CompletableFuture<T> {
  /** Bounds the extra load of an error that every reader reports, such as a store outage. */
  private static final int MAX_ATTEMPTS_AFTER_ERROR = 3;

  private static final int MAX_ATTEMPTS_PER_ROUND = 16;
  private static final int MIN_RETRY_DELAY_MILLIS = 5;

  /** Each refusal for overload doubles the delay, up to 8 times the hint. */
  private static final int MAX_BACKOFF_SHIFT = 3;

  /** A reader's last attempt, which does without the peers that have failed. */
  public interface Fallback<T> {
    CompletableFuture<T> start(List<Endpoint> failedEndpoints);
  }

  private final CallContext context;
  private final Request<R> request;
  private final RequestContext requestContext;
  private final Deadline deadline;
  private final @Nullable Fallback<T> fallback;

  /** The current round's attempts, and those that were in flight at its start. */
  private final List<Attempt> attempts = new ArrayList<>(2);

  private boolean isRoundScheduled;

  /** The first failure that allows no retry. It is the result unless an attempt still succeeds. */
  private @Nullable RoostException finalFailure;

  /** The cause of the latest retry, which may start just before the deadline and so time out. */
  private @Nullable RoostException retriedFailure;

  /** The latest refusal for overload that this call has retried. */
  private @Nullable RoostException retriedRefusal;

  private int refusalCount;
  private boolean hasTakenPermit;

  /** The total backoff for failures other than overload. */
  private long outageNanos;

  protected HedgedCall(
      CallContext context,
      Request<R> request,
      RequestContext requestContext,
      @Nullable Fallback<T> fallback) {
    this.context = context;
    this.request = request;
    this.requestContext = requestContext;
    this.deadline = requestContext.deadline();
    this.fallback = fallback;
  }

  /** Returns the reader for another attempt, or null if {@code scope} has none left. */
  protected abstract @Nullable Endpoint selectEndpoint(Scope scope, List<Endpoint> excluded);

  /** Returns the result for a reply. A {@link RoostException} fails only that attempt. */
  protected abstract T convertReply(R reply, Endpoint source, int epoch);

  /**
   * Returns where a refusal for overload may be retried at once. By default only on replicas, since
   * any other reader would forward to the overloaded one or repeat its store reads.
   */
  protected Scope getOverloadScope() {
    return Scope.REPLICAS;
  }

  /**
   * Returns when an attempt in flight fails. After the call's own deadline only failovers start: no
   * further round, and no retry of an overload.
   */
  protected Deadline getReplyDeadline() {
    return deadline;
  }

  /** Sends the first attempt. Call it once. */
  public final void start(Endpoint endpoint) {
    startAttempt(endpoint, Kind.FIRST);
  }

  /** Adds an attempt within {@code scope} if the budget allows it, and returns whether it did. */
  public final boolean startHedge(Scope scope) {
    return tryAlternative(scope, Kind.HEDGE, MAX_ATTEMPTS_AFTER_ERROR, context.budget::tryAcquire);
  }

  @Override
  public final boolean cancel(boolean mayInterruptIfRunning) {
    boolean isCancelled = super.cancel(mayInterruptIfRunning);
    cancelAttempts();
    return isCancelled;
  }

  private boolean tryAlternative(
      Scope scope, Kind kind, int maxAttemptCount, LongPredicate tryAcquire) {
    long nowNanos = context.getNowNanos();
    if (isDone() || getReplyDeadline().isExpired(nowNanos) || hasStartedFallback()) {
      return false;
    }
    List<Endpoint> tried = listEndpoints();
    Endpoint endpoint = tried.size() < maxAttemptCount ? selectEndpoint(scope, tried) : null;
    boolean hasAlternative = endpoint != null || (fallback != null && scope == Scope.ALL);
    if (!hasAlternative || !tryAcquire.test(nowNanos)) {
      return false;
    }
    if (endpoint != null) {
      startAttempt(endpoint, kind);
    } else {
      startFallback(tried);
    }
    return true;
  }

  private void startAttempt(Endpoint endpoint, Kind kind) {
    Attempt attempt = addAttempt(endpoint);
    context.attemptListener.onAttempt(endpoint.getAddress(), kind);
    attempt.setCall(
        endpoint.startCall(request, requestContext.withDeadline(getReplyDeadline()), attempt));
  }

  private void startFallback(List<Endpoint> tried) {
    Attempt attempt = addAttempt(null);
    try {
      CompletableFuture<T> result = Objects.requireNonNull(fallback).start(tried);
      attempt.setCall(() -> result.cancel(true));
      var unused =
          result.whenComplete((value, failure) -> {
            if (failure == null) {
              complete(value);
              cancelAttempts();
            } else {
              handleFallbackFailure(attempt, RoostException.from(failure));
            }
          });
    } catch (RuntimeException failure) {
      handleFallbackFailure(attempt, RoostException.from(failure));
    }
  }

  /** A responsive peer may still answer. If it does not, the fallback can start again. */
  private void handleFallbackFailure(Attempt attempt, RoostException failure) {
    synchronized (this) {
      attempt.isFinished = true;
      if (!isSameOnEveryReader(failure.getCode()) && hasResponsiveAttempt()) {
        attempts.remove(attempt);
        return;
      }
    }
    failCall(failure);
  }

  private synchronized Attempt addAttempt(@Nullable Endpoint endpoint) {
    var attempt = new Attempt(endpoint);
    attempts.add(attempt);
    return attempt;
  }

  private synchronized List<Endpoint> listEndpoints() {
    return attempts.stream().map(attempt -> attempt.endpoint).filter(Objects::nonNull).toList();
  }

  private synchronized boolean hasStartedFallback() {
    return attempts.stream().anyMatch(attempt -> attempt.endpoint == null);
  }

  private synchronized boolean hasAttemptInFlight() {
    return attempts.stream().anyMatch(attempt -> !attempt.isFinished);
  }

  /** Such an attempt ends in a reply or in an event that starts the next one. */
  private synchronized boolean hasResponsiveAttempt() {
    return attempts.stream().anyMatch(attempt -> !attempt.isFinished && !attempt.isUnresponsive);
  }

  private void cancelAttempts() {
    List<Attempt> snapshot;
    synchronized (this) {
      snapshot = List.copyOf(attempts);
    }
    snapshot.forEach(Attempt::cancelCall);
  }

  private void handleFailure(Attempt attempt, RoostException attemptFailure) {
    context.failureCount.increment();
    ErrorCode code = attemptFailure.getCode();
    FailureDetector detector = Objects.requireNonNull(attempt.endpoint).getFailureDetector();
    if (code == ErrorCode.STORE_UNAVAILABLE) {
      detector.recordStoreFailure(context.getNowNanos());
    }
    // A reader has validated the query itself, so only its own errors are final.
    boolean isFinal = context.isClosed() || (fallback == null && isSameOnEveryReader(code));
    boolean isTimeout =
        code == ErrorCode.READER_UNAVAILABLE && getReplyDeadline().isExpired(context.getNowNanos());
    RoostException failure;
    synchronized (this) {
      attempt.isFinished = true;
      if (!isFinal && hasResponsiveAttempt()) {
        attempts.remove(attempt);
        return;
      }
      failure = isTimeout ? explainTimeout(attemptFailure, detector) : attemptFailure;
      retriedFailure = failure;
      if (code == ErrorCode.OVERLOADED) {
        retriedRefusal = failure;
      }
    }
    if (isFinal) {
      failCall(failure);
    } else if (fallback == null && !code.isRetryable()) {
      failAfterLastAttempt(failure);
    } else if (!tryImmediateRetry(code, detector)) {
      if (fallback == null) {
        scheduleRound(failure);
      } else {
        failCall(convertToRefusal(failure));
      }
    }
  }

  /**
   * A retry of a refused call has only the rest of the timeout. If its reader is responsive, the
   * cause of the failure is the overload, and the caller needs the refusal's retry hint.
   */
  private RoostException explainTimeout(RoostException timeout, FailureDetector detector) {
    return retriedRefusal != null && detector.isResponsive()
        ? Failures.mergeFailures(retriedRefusal, timeout)
        : Failures.mergeFailures(timeout, retriedFailure);
  }

  private boolean tryImmediateRetry(ErrorCode code, FailureDetector detector) {
    if (!detector.isResponsive()) {
      return tryAlternative(Scope.ALL, Kind.RETRY, MAX_ATTEMPTS_PER_ROUND, nowNanos -> true);
    }
    if (code == ErrorCode.OVERLOADED && deadline.isExpired(context.getNowNanos())) {
      return false;
    }
    Scope scope = code == ErrorCode.OVERLOADED ? getOverloadScope() : Scope.ALL;
    return tryAlternative(scope, Kind.RETRY, MAX_ATTEMPTS_AFTER_ERROR, context.budget::tryAcquire);
  }

  private static boolean isSameOnEveryReader(ErrorCode code) {
    return switch (code) {
      case CORRUPT_DATA, INTERNAL, UNAUTHENTICATED -> false;
      default -> !code.isRetryable();
    };
  }

  private static RoostException convertToRefusal(RoostException failure) {
    return switch (failure.getCode()) {
      case OVERLOADED, STORE_UNAVAILABLE -> failure;
      default ->
          new RoostException(
              ErrorCode.OVERLOADED,
              "the retry budget or the timeout of a peer request is exhausted: "
                  + failure.getMessage(),
              failure);
    };
  }

  private void failCall(RoostException failure) {
    completeExceptionally(failure);
    cancelAttempts();
  }

  private void failAfterLastAttempt(RoostException failure) {
    RoostException result;
    synchronized (this) {
      result = finalFailure == null ? failure : finalFailure;
      finalFailure = result;
      if (hasAttemptInFlight()) {
        return;
      }
    }
    failCall(result);
  }

  /** Does not wait for the attempts in flight, because an unresponsive reader may never answer. */
  private void scheduleRound(RoostException failure) {
    long hintNanos =
        TimeUnit.MILLISECONDS.toNanos(
            Math.max(failure.getRetryAfterMillis(), MIN_RETRY_DELAY_MILLIS));
    long delayNanos = hintNanos + ThreadLocalRandom.current().nextLong(hintNanos / 2);
    OptionalLong pacingNanos;
    synchronized (this) {
      if (isRoundScheduled || isDone()) {
        return;
      }
      long nowNanos = context.getNowNanos();
      long remainingNanos = deadline.getRemainingNanos(nowNanos);
      if (failure.getCode() == ErrorCode.OVERLOADED) {
        delayNanos <<= Math.min(refusalCount++, MAX_BACKOFF_SHIFT);
        pacingNanos = delayNanos < remainingNanos ? OptionalLong.of(0) : OptionalLong.empty();
      } else {
        outageNanos += delayNanos;
        pacingNanos =
            outageNanos <= context.maxOutageNanos
                ? context.budget.reserveDelay(nowNanos, remainingNanos - delayNanos)
                : OptionalLong.empty();
      }
      isRoundScheduled = pacingNanos.isPresent();
    }
    if (pacingNanos.isPresent()) {
      context.timer.accept(() -> startRound(failure), delayNanos + pacingNanos.getAsLong());
    } else {
      failAfterLastAttempt(failure);
    }
  }

  /** Makes every reader eligible again that has no attempt in flight. */
  private void startRound(RoostException previousFailure) {
    synchronized (this) {
      isRoundScheduled = false;
      attempts.removeIf(attempt -> attempt.isFinished);
      if (isDone() || hasResponsiveAttempt()) {
        return;
      }
    }
    Endpoint endpoint = selectEndpoint(Scope.ALL, listEndpoints());
    if (endpoint != null
        && (previousFailure.getCode() != ErrorCode.OVERLOADED || tryAcquireOverloadPermit())) {
      startAttempt(endpoint, Kind.RETRY);
    } else {
      scheduleRound(previousFailure);
    }
  }

  private synchronized boolean tryAcquireOverloadPermit() {
    boolean isAcquired = context.budget.tryAcquireOverloadPermit(context.getNowNanos());
    hasTakenPermit |= isAcquired;
    return isAcquired;
  }

  private final class Attempt implements CallListener<R> {
    /** Null for the fallback, which receives no events. */
    private final @Nullable Endpoint endpoint;

    private Endpoint.@Nullable Cancellable call;
    private boolean isFinished;
    private boolean isUnresponsive;

    Attempt(@Nullable Endpoint endpoint) {
      this.endpoint = endpoint;
    }

    void setCall(Endpoint.Cancellable startedCall) {
      synchronized (HedgedCall.this) {
        call = startedCall;
      }
      if (isDone()) {
        cancelCall();
      }
    }

    void cancelCall() {
      Endpoint.Cancellable unfinishedCall;
      synchronized (HedgedCall.this) {
        unfinishedCall = isFinished ? null : call;
        call = null;
      }
      if (unfinishedCall != null) {
        unfinishedCall.cancel();
      }
    }

    @Override
    public void onReply(R reply, int epoch) {
      T result;
      try {
        result = convertReply(reply, Objects.requireNonNull(endpoint), epoch);
      } catch (RoostException failure) {
        onFailure(failure);
        return;
      }
      synchronized (HedgedCall.this) {
        // Not marked as finished before the result is set, lest a concurrent failure be the last.
        call = null;
        if (hasTakenPermit) {
          hasTakenPermit = false;
          context.budget.recordAnsweredRetry();
        }
      }
      context.budget.recordReply();
      complete(result);
      cancelAttempts();
    }

    @Override
    public void onFailure(RoostException failure) {
      handleFailure(this, failure);
    }

    @Override
    public void onOverdue() {
      startHedge(Scope.COPIES);
    }

    @Override
    public boolean onUnresponsive() {
      synchronized (HedgedCall.this) {
        isUnresponsive = true;
        if (isRoundScheduled || hasResponsiveAttempt()) {
          return true;
        }
      }
      return tryAlternative(
          Scope.ALL, Kind.HEDGE, MAX_ATTEMPTS_PER_ROUND, context.budget::tryAcquireForFailover);
    }
  }
}
