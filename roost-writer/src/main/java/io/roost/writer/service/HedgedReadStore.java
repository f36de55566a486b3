package io.roost.writer.service;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.VirtualThreads;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoredObject;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Sends a metadata read again while it has no response. Thread-safe.
 *
 * <p>A segment's loads run in arrival order, so one lost response would stall all of them for the
 * request timeout. Every hedge is sent after the call began, so its result is as current as that of
 * the first request.
 */
final class HedgedReadStore extends InterceptingObjectStore {
  static final Duration HEDGE_DELAY = Duration.ofMillis(400);

  /** Bounds the extra load on a store that answers every request slowly. */
  private static final int MAX_ACTIVE_HEDGE_COUNT = 32;

  private static final int MAX_HEDGE_ATTEMPT_COUNT = 2;

  private final ObjectStore store;
  private final Duration delay;
  private final Semaphore hedgePermits;

  HedgedReadStore(ObjectStore store) {
    this(store, HEDGE_DELAY, MAX_ACTIVE_HEDGE_COUNT);
  }

  HedgedReadStore(ObjectStore store, Duration delay, int maxActiveHedgeCount) {
    super(store);
    this.store = store;
    this.delay = delay;
    this.hedgePermits = new Semaphore(maxActiveHedgeCount);
  }

  /** An object may be large, so a response that has begun is not hedged. */
  @Override
  public Optional<StoredObject> get(String key) {
    var hasResponse = new AtomicBoolean();
    return readHedged(() -> store.get(key, _ -> hasResponse.set(true)), hasResponse::get);
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    return switch (operation) {
      case GET_IF_CHANGED, LIST, GET_STORE_TIME -> readHedged(request, () -> false);
      default -> request.get();
    };
  }

  /** Returns the first result. Only a failure of the first request fails the call. */
  private <T> T readHedged(Supplier<T> read, BooleanSupplier hasResponse) {
    CompletableFuture<T> result = CompletableFuture.supplyAsync(read, VirtualThreads::startThread);
    for (int count = 0; count < MAX_HEDGE_ATTEMPT_COUNT && !awaitCompletion(result); count++) {
      if (!hasResponse.getAsBoolean() && hedgePermits.tryAcquire()) {
        var _ =
            CompletableFuture.supplyAsync(read, VirtualThreads::startThread)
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
