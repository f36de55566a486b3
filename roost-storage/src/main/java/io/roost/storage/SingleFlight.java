package io.roost.storage;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Lets concurrent callers share one run of a blocking task, including its failure. */
public final class SingleFlight {
  private final AtomicReference<@Nullable CompletableFuture<Boolean>> activeRun =
      new AtomicReference<>();

  /** Waits for the run in progress, if any, so that the next one starts after this call. */
  public void awaitActiveRun() {
    CompletableFuture<Boolean> run = activeRun.get();
    if (run != null) {
      StorageEnvironment.joinFuture(run.exceptionally(_ -> false));
    }
  }

  /** Runs {@code task} on the calling thread, or waits for the run that is in progress. */
  public void runOrJoin(Runnable task) {
    CompletableFuture<Boolean> candidate = new CompletableFuture<>();
    CompletableFuture<Boolean> run = activeRun.compareAndExchange(null, candidate);
    if (run == null) {
      run =
          candidate.completeAsync(
              () -> {
                try {
                  task.run();
                  return true;
                } finally {
                  activeRun.set(null);
                }
              },
              Runnable::run);
    }
    StorageEnvironment.joinFuture(run);
  }
}
