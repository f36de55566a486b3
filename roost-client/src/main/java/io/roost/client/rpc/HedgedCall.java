package io.roost.client.rpc;

import io.roost.client.AttemptListener.Kind;
import io.roost.client.connection.Failures;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.protocol.Deadline;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One read-only request with its hedges, failovers and retries. The first reply is the result, and
 * no failure of one reader cancels an attempt on another.
 *
 * <p>An overdue attempt is hedged to a reader with a copy, and a refused one is retried on another
 * replica. Both need a token of the {@link RetryBudget}. Only an attempt whose connection has
 * failed is retried without one, because that adds no load. When no reader is left, a client starts
 * another round after the retry hint, as soon as the budget allows it. A reader instead runs its
 * {@link Fallback} or passes the refusal on, so that only one layer backs off.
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

  /** A reader's last attempt, which does without the peers that have failed. */
  public interface Fallback<T> {
    CompletableFuture<T> start(List<Endpoint> failedEndpoints);
  }

  private final CallContext context;
  private final RetryBudget budget;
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
  private int roundCount;
  private boolean hasRetried;

  /** The total wait after failures other than overload. */
  private long outageNanos;

  protected HedgedCall(
      CallContext context,
      Request<R> request,
      RequestContext requestContext,
      @Nullable Fallback<T> fallback) {
    this.context = context;
    this.budget = context.getBudget(requestContext.requestClass());
    this.request = request;
    this.requestContext = requestContext;
    this.deadline = requestContext.deadline();
    this.fallback = fallback;
  }

  /** Returns the reader for another attempt, or null if {@code scope} has none left. */
  protected abstract @Nullable Endpoint selectEndpoint(Scope scope, List<Endpoint> excluded);

  /** Returns whether the fallback would use only readers of {@code scope}. */
  protected boolean isFallbackWithin(Scope scope, List<Endpoint> excluded) {
    return scope == Scope.ALL;
  }

  /** Returns the result for a reply. A {@link RoostException} fails only that attempt. */
  protected abstract T convertReply(R reply, Endpoint source, int epoch);

  /**
   * Returns where a refusal for overload may be retried at once. By default only on replicas, since
   * any other reader would forward to the overloaded one or repeat its store reads.
   */
  protected Scope getOverloadScope() {
    return Scope.REPLICAS;
  }

  /** Returns whether to hedge an attempt whose reader's store reads are stalled. */
  protected boolean shouldLeaveStalledReader() {
    RequestClass requestClass = requestContext.requestClass();
    return requestClass == RequestClass.CHECK || requestClass == RequestClass.BATCH;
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

  /** Instead of {@link #start}, takes over an attempt in flight, and returns its listener. */
  public final CallListener<R> adoptAttempt(Endpoint endpoint, Endpoint.Cancellable call) {
    Attempt attempt = addAttempt(endpoint);
    attempt.setCall(call);
    return attempt;
  }

  /** Completes with {@code result} and cancels the attempts in flight. */
  public final void completeCall(T result) {
    complete(result);
    cancelAttempts();
  }

  /** Adds an attempt within {@code scope} if the budget allows it, and returns whether it did. */
  public final boolean startHedge(Scope scope) {
    return tryAlternative(scope, Kind.HEDGE, MAX_ATTEMPTS_AFTER_ERROR, budget::tryAcquireHedge);
  }

  @Override
  public final boolean cancel(boolean mayInterruptIfRunning) {
    boolean isCancelled = super.cancel(mayInterruptIfRunning);
    cancelAttempts();
    return isCancelled;
  }

  private boolean tryAlternative(
      Scope scope, Kind kind, int maxAttemptCount, BooleanSupplier tryAcquire) {
    long nowNanos = context.getNowNanos();
    if (isDone() || getReplyDeadline().isExpired(nowNanos) || hasStartedFallback()) {
      return false;
    }
    List<Endpoint> tried = listEndpoints();
    Endpoint endpoint = tried.size() < maxAttemptCount ? selectEndpoint(scope, tried) : null;
    boolean hasAlternative =
        endpoint != null || (fallback != null && isFallbackWithin(scope, tried));
    if (!hasAlternative || !tryAcquire.getAsBoolean()) {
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
    startAttempt(endpoint, kind, requestContext.client());
  }

  private void startAttempt(Endpoint endpoint, Kind kind, int client) {
    Attempt attempt = addAttempt(endpoint);
    context.attemptListener.onAttempt(endpoint.getAddress(), kind);
    var attemptContext =
        new RequestContext(getReplyDeadline(), requestContext.requestClass(), client);
    attempt.setCall(endpoint.startCall(request, attemptContext, attempt));
  }

  private void startFallback(List<Endpoint> tried) {
    Attempt attempt = addAttempt(null);
    try {
      CompletableFuture<T> result = Objects.requireNonNull(fallback).start(tried);
      attempt.setCall(() -> result.cancel(true));
      var unused =
          result.handle((value, failure) -> {
            if (failure == null) {
              completeCall(value);
            } else {
              handleFallbackFailure(attempt, RoostException.from(failure));
            }
            return true;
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
    List<Endpoint> endpoints = new ArrayList<>(attempts.size());
    for (Attempt attempt : attempts) {
      if (attempt.endpoint != null) {
        endpoints.add(attempt.endpoint);
      }
    }
    return endpoints;
  }

  /** A stream would allocate more than the rest of a refusal's handling. */
  private synchronized boolean hasAttempt(Predicate<Attempt> condition) {
    for (Attempt attempt : attempts) {
      if (condition.test(attempt)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasStartedFallback() {
    return hasAttempt(attempt -> attempt.endpoint == null);
  }

  private boolean hasAttemptInFlight() {
    return hasAttempt(attempt -> !attempt.isFinished);
  }

  /** Such an attempt ends in a reply or in an event that starts the next one. */
  private boolean hasResponsiveAttempt() {
    return hasAttempt(attempt -> !attempt.isFinished && !attempt.isUnresponsive);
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
    // A reader that has answered other requests meanwhile has only failed a miss.
    if (code == ErrorCode.STORE_UNAVAILABLE && detector.getAnswerCount() == attempt.answerCount) {
      detector.recordStoreFailure(context.getNowNanos());
    }
    // A reader has validated the query itself, so only its own errors are final.
    boolean isFinal = context.isClosed() || (fallback == null && isSameOnEveryReader(code));
    boolean isTimeout =
        code == ErrorCode.READER_UNAVAILABLE && getReplyDeadline().isExpired(context.getNowNanos());
    RoostException failure;
    synchronized (this) {
      attempt.isFinished = true;
      // A call that waits for its retry must not retain the frame of this attempt.
      attempt.call = null;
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
      return tryAlternative(Scope.ALL, Kind.RETRY, MAX_ATTEMPTS_PER_ROUND, () -> true);
    }
    if (code == ErrorCode.OVERLOADED && deadline.isExpired(context.getNowNanos())) {
      return false;
    }
    // Only a reader retries such an error. It is no overload, so the reader finds out for itself.
    if (!code.isRetryable()) {
      return (!isSameOnEveryReader(code)
              && tryAlternative(
                  Scope.ALL, Kind.RETRY, MAX_ATTEMPTS_AFTER_ERROR, budget::tryAcquireHedge))
          || tryAlternative(Scope.ALL, Kind.RETRY, /* maxAttemptCount= */ 0, () -> true);
    }
    // Any other failure is one reader's, so leaving that reader moves load and adds none.
    return code == ErrorCode.OVERLOADED
        ? tryAlternative(
            getOverloadScope(), Kind.RETRY, MAX_ATTEMPTS_AFTER_ERROR, this::tryAcquireRetry)
        : tryAlternative(Scope.ALL, Kind.RETRY, MAX_ATTEMPTS_AFTER_ERROR, budget::tryAcquireHedge);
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
        Math.max(
            TimeUnit.MILLISECONDS.toNanos(failure.getRetryAfterMillis()),
            FleetLatency.MIN_HEDGE_DELAY_NANOS);
    boolean isOverload = failure.getCode() == ErrorCode.OVERLOADED;
    long delayNanos;
    RetryBudget.Schedule schedule;
    long nowNanos = context.getNowNanos();
    synchronized (this) {
      if (isRoundScheduled || isDone()) {
        return;
      }
      long maxWaitNanos = deadline.getRemainingNanos(nowNanos);
      delayNanos =
          Backoff.computeDelayNanos(hintNanos, isOverload ? refusalCount++ : 0, context.random);
      if (!isOverload) {
        maxWaitNanos = Math.min(maxWaitNanos, context.maxOutageNanos - outageNanos);
      }
      isRoundScheduled = delayNanos < maxWaitNanos;
      schedule =
          isRoundScheduled
              ? new RetryBudget.Schedule(
                  roundCount++, nowNanos + maxWaitNanos, hintNanos, isOverload)
              : null;
    }
    if (schedule == null) {
      failAfterLastAttempt(failure);
    } else {
      var round = new Round(failure, nowNanos);
      context.timer.accept(() -> budget.submitRetry(round, schedule), delayNanos);
    }
  }

  private synchronized boolean tryAcquireRetry() {
    boolean isAcquired = budget.tryAcquireRetry();
    hasRetried |= isAcquired;
    return isAcquired;
  }

  /** Makes every reader eligible again that has no attempt in flight. */
  private final class Round implements RetryBudget.Retry {
    private final RoostException previousFailure;
    private final long scheduledNanos;

    Round(RoostException previousFailure, long scheduledNanos) {
      this.previousFailure = previousFailure;
      this.scheduledNanos = scheduledNanos;
    }

    @Override
    public boolean start() {
      synchronized (HedgedCall.this) {
        if (!endWait()) {
          return false;
        }
        hasRetried = true;
      }
      Endpoint endpoint = selectEndpoint(Scope.ALL, listEndpoints());
      if (endpoint == null) {
        scheduleRound(previousFailure);
        return false;
      }
      // Refused scans wait for minutes, so their backlog must not delay the scans that follow it.
      boolean isBacklog =
          previousFailure.getCode() == ErrorCode.OVERLOADED
              && requestContext.requestClass() == RequestClass.SCAN;
      startAttempt(
          endpoint, Kind.RETRY, isBacklog ? RequestContext.RETRY_CLIENT : requestContext.client());
      return true;
    }

    @Override
    public void expire() {
      if (endWait()) {
        failAfterLastAttempt(previousFailure);
      }
    }

    /** Returns whether the call still depends on this round. */
    private boolean endWait() {
      synchronized (HedgedCall.this) {
        isRoundScheduled = false;
        if (previousFailure.getCode() != ErrorCode.OVERLOADED) {
          outageNanos += context.getNowNanos() - scheduledNanos;
        }
        attempts.removeIf(attempt -> attempt.isFinished);
        return !isDone() && !hasResponsiveAttempt();
      }
    }
  }

  private final class Attempt implements CallListener<R> {
    /** Null for the fallback, which receives no events. */
    private final @Nullable Endpoint endpoint;

    private final int answerCount;

    private Endpoint.@Nullable Cancellable call;
    private boolean isFinished;
    private boolean isUnresponsive;

    Attempt(@Nullable Endpoint endpoint) {
      this.endpoint = endpoint;
      this.answerCount = endpoint == null ? 0 : endpoint.getFailureDetector().getAnswerCount();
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
      boolean wasRetried;
      synchronized (HedgedCall.this) {
        // Not marked as finished before the result is set, lest a concurrent failure be the last.
        call = null;
        wasRetried = hasRetried;
        hasRetried = false;
      }
      endpoint.getFailureDetector().recordAnswer();
      completeCall(result);
      budget.recordReplies(1);
      if (wasRetried) {
        budget.recordAnsweredRetry();
      }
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
    public void onStoreStalled() {
      if (shouldLeaveStalledReader()) {
        startHedge(Scope.ALL);
      }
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
          Scope.ALL, Kind.HEDGE, MAX_ATTEMPTS_PER_ROUND, budget::tryAcquireFailover);
    }
  }
}
