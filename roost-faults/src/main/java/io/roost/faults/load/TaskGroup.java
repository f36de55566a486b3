package io.roost.faults.load;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Threads that run until the group is closed. Closing waits for them and rethrows a failure. */
public final class TaskGroup implements AutoCloseable {
  /** An action that may block or fail. */
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final List<CompletableFuture<Boolean>> results = new CopyOnWriteArrayList<>();

  /** Runs {@code task} once. Its failure stops the group. */
  public void startTask(String name, Task task) {
    var result = new CompletableFuture<Boolean>();
    results.add(result);
    Thread.ofPlatform()
        .daemon()
        .name(name)
        .start(() -> {
          try {
            task.run();
            result.complete(true);
          } catch (IOException | InterruptedException | RuntimeException | Error failure) {
            result.completeExceptionally(
                new IllegalStateException("Task " + name + " failed: " + failure, failure));
            stopSignal.countDown();
          }
        });
  }

  /** Repeats {@code task}, with {@code interval} between runs, until the group stops. */
  public void startLoop(String name, Duration interval, Task task) {
    startTask(
        name,
        () -> {
          do {
            task.run();
          } while (!awaitStop(interval));
        });
  }

  /** Returns whether the group stopped within {@code timeout}. */
  public boolean awaitStop(Duration timeout) throws InterruptedException {
    return stopSignal.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Stops the group without waiting for its tasks. */
  public void requestStop() {
    stopSignal.countDown();
  }

  @Override
  public void close() {
    requestStop();
    CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)).join();
  }
}
