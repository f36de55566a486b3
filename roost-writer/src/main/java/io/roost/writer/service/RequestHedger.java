package io.roost.writer.service;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.VirtualThreads;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreException.Kind;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Repeats a store request beside a slow first one. Blocking and thread-safe. */
final class RequestHedger {
  private static final Duration HEDGE_DELAY = Duration.ofMillis(400);

  /** Bounds the extra load on a store or a process that is slow for every request. */
  private static final int MAX_ACTIVE_HEDGE_COUNT = 32;

  private static final int MAX_HEDGE_ATTEMPT_COUNT = 2;

  private final Duration delay;
  private final Semaphore hedgePermits;

  RequestHedger() {
    this(HEDGE_DELAY, MAX_ACTIVE_HEDGE_COUNT);
  }

  RequestHedger(Duration delay, int maxActiveHedgeCount) {
    this.delay = delay;
    this.hedgePermits = new Semaphore(maxActiveHedgeCount);
  }

  /** Returns the first result. Only a failure of the first request fails the call. */
  <T> T callHedged(Supplier<T> request, BooleanSupplier hasResponse) {
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(request, VirtualThreads::startThread);
    for (int count = 0; count < MAX_HEDGE_ATTEMPT_COUNT && !awaitCompletion(result); count++) {
      if (!hasResponse.getAsBoolean() && hedgePermits.tryAcquire()) {
        var _ =
            CompletableFuture.supplyAsync(request, VirtualThreads::startThread)
                .whenComplete((_, _) -> hedgePermits.release())
                .thenAccept(result::complete);
      }
    }
    StorageEnvironment.joinFuture(result);
    return result.join();
  }

  /**
   * Returns the ETag of a write that was applied. A failure keeps the meaning of its kind: it is
   * {@code UNAVAILABLE} if either request may have been applied or may still be.
   */
  String writeHedged(String key, Supplier<String> request) {
    CompletableFuture<String> first =
        CompletableFuture.supplyAsync(request, VirtualThreads::startThread);
    if (!awaitCompletion(first) && hedgePermits.tryAcquire()) {
      CompletableFuture<String> hedge =
          CompletableFuture.supplyAsync(request, VirtualThreads::startThread)
              .whenComplete((_, _) -> hedgePermits.release());
      awaitAny(first, hedge);
      // After the hedge's 412 the key has changed, so a read tells the outcome sooner.
      if (!isSuccessful(first)
          && !isSuccessful(hedge)
          && !hasFailed(hedge, Kind.PRECONDITION_FAILED)) {
        awaitAny(first.isDone() ? hedge : first);
      }
      if (isSuccessful(hedge)) {
        return hedge.join();
      }
      boolean isHedgeUnapplied =
          hasFailed(hedge, Kind.PRECONDITION_FAILED) || hasFailed(hedge, Kind.REJECTED);
      if (!isSuccessful(first) && !(first.isDone() && isHedgeUnapplied)) {
        throw new StoreException(
            Kind.UNAVAILABLE, "PUT " + key + " was sent twice, and neither request has succeeded");
      }
    }
    StorageEnvironment.joinFuture(first);
    return first.join();
  }

  private static boolean isSuccessful(CompletableFuture<?> result) {
    return result.state() == Future.State.SUCCESS;
  }

  private static boolean hasFailed(CompletableFuture<?> result, Kind kind) {
    return result.state() == Future.State.FAILED
        && result.exceptionNow() instanceof StoreException failure
        && failure.getKind() == kind;
  }

  private static void awaitAny(CompletableFuture<?>... results) {
    var _ = CompletableFuture.anyOf(results).handle((_, _) -> true).join();
  }

  private boolean awaitCompletion(CompletableFuture<?> result) {
    return result
        .handle((_, _) -> true)
        .completeOnTimeout(false, delay.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }
}
