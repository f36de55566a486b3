package io.roost.cache.peer;

import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.protocol.RoostException;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Connects futures of buffers so that a cancellation leaks none. */
public final class RangeFutures {
  private RangeFutures() {}

  /** Completes {@code target} like {@code source}, and discards that if the target fails first. */
  public static void forwardResult(
      CompletableFuture<FetchedRange> source, CompletableFuture<FetchedRange> target) {
    forwardResult(source, UnaryOperator.identity(), target);
  }

  /** As above. The result of {@code wrapper} owns its argument. */
  public static void forwardResult(
      CompletableFuture<FetchedRange> source,
      UnaryOperator<FetchedRange> wrapper,
      CompletableFuture<FetchedRange> target) {
    var _ =
        source.whenComplete((range, failure) -> {
          if (failure != null) {
            target.completeExceptionally(failure);
            return;
          }
          FetchedRange wrapped = wrapper.apply(range);
          if (!target.complete(wrapped)) {
            wrapped.close();
          }
        });
    var _ = target.handle((_, failure) -> failure != null && source.cancel(false));
  }

  /**
   * Completes {@code result} with the allocated buffer once {@code writer} has filled it. If either
   * step fails, the buffer is released and {@code fallback} supplies the result.
   */
  public static void fillBuffer(
      CompletableFuture<FetchedRange> allocation,
      Function<MemorySegment, CompletableFuture<Void>> writer,
      CompletableFuture<FetchedRange> result,
      Function<RoostException, CompletableFuture<FetchedRange>> fallback) {
    var _ = result.handle((_, failure) -> failure != null && allocation.cancel(false));
    var _ =
        allocation
            .thenCompose(buffer -> writer.apply(buffer.getBytes()))
            .whenComplete((_, failure) -> {
              if (failure != null || !result.complete(allocation.resultNow())) {
                discardResult(allocation);
              }
              if (failure != null && !result.isDone()) {
                forwardResult(fallback.apply(RoostException.from(failure)), result);
              }
            });
  }

  /** Cancels {@code future}, or closes its buffer if it has one. */
  public static void discardResult(CompletableFuture<FetchedRange> future) {
    if (!future.cancel(false) && !future.isCompletedExceptionally()) {
      future.resultNow().close();
    }
  }
}
