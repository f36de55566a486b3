package io.roost.query.admission;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Passes cancellation from a future to the work behind it, which dependent stages do not do. */
public final class Cancellation {
  @SuppressWarnings("StaticAssignmentOfThrowable") // Marks a state, and is never logged.
  private static final CancellationException CANCELLED = new CancellationException();

  private Cancellation() {}

  /**
   * As {@code future.cancel(true)}, but without the stack trace that costs as much heap and time as
   * the request. Clients cancel thousands at once when a reader is overloaded.
   */
  public static void cancel(Future<?> future) {
    if (future.getClass() == CompletableFuture.class) {
      ((CompletableFuture<?>) future).completeExceptionally(CANCELLED);
    } else {
      future.cancel(true);
    }
  }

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
    onCancel(dependent, () -> cancel(source));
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
          cancel(source);
          var _ = started.thenAccept(Cancellation::cancel);
        });
    return result;
  }
}
