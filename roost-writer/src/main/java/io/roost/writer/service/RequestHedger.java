package io.roost.writer.service;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.VirtualThreads;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Repeats an idempotent store request beside a slow first one. Blocking and thread-safe. */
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

  private boolean awaitCompletion(CompletableFuture<?> result) {
    return result
        .handle((_, _) -> true)
        .completeOnTimeout(false, delay.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }
}
