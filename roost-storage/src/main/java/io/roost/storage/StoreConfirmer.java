package io.roost.storage;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Shares the calls of {@link StoreIdentity#refreshIfChanged} that show which store a response came
 * from. A call shows that for every response that preceded its start. Thread-safe.
 */
public final class StoreConfirmer {
  private record Call(long position, CompletableFuture<Void> result) {}

  private final Runnable confirmation;
  private final Executor executor;
  private final AtomicLong lastPosition = new AtomicLong();
  private final AtomicLong confirmedPosition = new AtomicLong();
  private @Nullable Call lastCall;

  public StoreConfirmer(Runnable confirmation, Executor executor) {
    this.confirmation = confirmation;
    this.executor = executor;
  }

  /** Returns a position after all responses so far. */
  public long markPosition() {
    return lastPosition.incrementAndGet();
  }

  /** Completes once a call that started after {@code position} has succeeded, or fails with it. */
  public synchronized CompletableFuture<Void> confirmPosition(long position) {
    if (confirmedPosition.get() >= position) {
      return CompletableFuture.completedFuture(null);
    }
    if (lastCall == null
        || lastCall.position < position
        || lastCall.result.isCompletedExceptionally()) {
      long covered = lastPosition.get();
      Runnable task =
          () -> {
            confirmation.run();
            confirmedPosition.accumulateAndGet(covered, Math::max);
          };
      lastCall = new Call(covered, CompletableFuture.runAsync(task, executor));
    }
    return lastCall.result;
  }
}
