package io.roost.cache.peer;

import io.roost.cache.load.RangeFetcher.FetchedRange;
import java.util.concurrent.CompletableFuture;

/** Connects futures of buffers so that a cancellation leaks none. */
final class RangeFutures {
  private RangeFutures() {}

  /** Completes {@code target} like {@code source}, and discards that if the target fails first. */
  static void forwardResult(
      CompletableFuture<FetchedRange> source, CompletableFuture<FetchedRange> target) {
    var _ =
        source.whenComplete((range, failure) -> {
          if (failure != null) {
            target.completeExceptionally(failure);
          } else if (!target.complete(range)) {
            range.close();
          }
        });
    var _ = target.handle((_, failure) -> failure != null && source.cancel(false));
  }

  /** Cancels {@code future}, or closes its buffer if it has one. */
  static void discardResult(CompletableFuture<FetchedRange> future) {
    if (!future.cancel(false) && !future.isCompletedExceptionally()) {
      future.resultNow().close();
    }
  }
}
