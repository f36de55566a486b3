package io.roost.query.admission;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Passes cancellation from a future to the work behind it, which dependent stages do not do. */
public final class Cancellation {
  private Cancellation() {}

  /** Runs {@code action} if {@code future} is cancelled. */
  public static void onCancel(CompletableFuture<?> future, Runnable action) {
    var _ =
        future.handle((_, _) -> {
          if (future.isCancelled()) {
            action.run();
          }
          return true;
        });
  }

  /** Returns {@code dependent}, whose cancellation now cancels {@code source}. */
  public static <T> CompletableFuture<T> linkSource(
      CompletableFuture<T> dependent, Future<?> source) {
    onCancel(dependent, () -> source.cancel(true));
    return dependent;
  }

  /** As {@code source.thenCompose(next)}, but cancelling the result cancels the running stage. */
  @SuppressWarnings("FutureReturnValueIgnored") // result reports the nested future's outcome.
  public static <S, T> CompletableFuture<T> composeStages(
      CompletableFuture<S> source, Function<S, CompletableFuture<T>> next) {
    CompletableFuture<CompletableFuture<T>> started = source.thenApply(next);
    CompletableFuture<T> result = started.thenCompose(stage -> stage);
    onCancel(
        result,
        () -> {
          source.cancel(true);
          var _ = started.thenAccept(stage -> stage.cancel(true));
        });
    return result;
  }
}
