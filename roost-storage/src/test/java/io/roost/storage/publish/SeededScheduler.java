package io.roost.storage.publish;

import io.roost.storage.StorageEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Runs one task at a time, and switches between them in an order that a seed determines. */
final class SeededScheduler {
  private record Task(Semaphore permit, CompletableFuture<Void> result) {}

  private final Random random;
  private final List<Task> tasks = new ArrayList<>();
  private final Semaphore schedulerPermit = new Semaphore(0);
  private Task current;

  SeededScheduler(Random random) {
    this.random = random;
  }

  void startTask(Runnable action) {
    var permit = new Semaphore(0);
    var result = new CompletableFuture<Void>();
    tasks.add(new Task(permit, result));
    Thread.startVirtualThread(() -> {
      permit.acquireUninterruptibly();
      var _ =
          result.completeAsync(
              () -> {
                action.run();
                return null;
              },
              Runnable::run);
      schedulerPermit.release();
    });
  }

  /** Stalls the calling task at one call in ten. */
  void yieldTask() {
    if (random.nextInt(10) == 0) {
      Task task = current;
      schedulerPermit.release();
      task.permit.acquireUninterruptibly();
    }
  }

  /** Resumes up to {@code count} stalled tasks in turn, and rethrows their failures. */
  void runSteps(int count) {
    for (int step = 0; step < count && !tasks.isEmpty(); step++) {
      current = tasks.get(random.nextInt(tasks.size()));
      current.permit.release();
      schedulerPermit.acquireUninterruptibly();
      if (current.result.isDone()) {
        tasks.remove(current);
        StorageEnvironment.joinFuture(current.result);
      }
    }
  }
}
