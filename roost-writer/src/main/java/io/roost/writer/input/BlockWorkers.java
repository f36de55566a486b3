package io.roost.writer.input;

import io.roost.storage.StorageEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Processes the blocks of one part on the calling thread and on the process's idle cores. */
final class BlockWorkers {
  static final int THREAD_COUNT = Math.min(16, Runtime.getRuntime().availableProcessors());

  private static final Semaphore THREAD_PERMITS = new Semaphore(THREAD_COUNT - 1);

  /**
   * Platform threads, since virtual ones that never block would starve the store's requests.
   * Virtual threads that wait for a codec's class initializer also pin their carriers, which can
   * deadlock.
   */
  private static final ThreadFactory THREAD_FACTORY =
      Thread.ofPlatform().daemon().name("roost-input").factory();

  /** Releases a task's thread-local buffers when the task ends. */
  static final Executor THREAD_PER_TASK = task -> THREAD_FACTORY.newThread(task).start();

  /** Saves a thread start for each of many small parts. */
  static final Executor THREAD_POOL = Executors.newCachedThreadPool(THREAD_FACTORY);

  /** The state of one thread. */
  interface Worker {
    /**
     * Takes the next block from the shared source and processes it. Returns false if none remains.
     */
    boolean processBlock() throws IOException;
  }

  private final Supplier<Worker> factory;
  private final List<CompletableFuture<Void>> threads = new ArrayList<>();
  private volatile boolean isFinished;

  private BlockWorkers(Supplier<Worker> factory) {
    this.factory = factory;
  }

  /** Returns or throws only after every worker has completed the block that it took. */
  static void processAll(Supplier<Worker> factory) {
    var workers = new BlockWorkers(factory);
    try {
      workers.runWorker(workers::startThread);
    } finally {
      StorageEnvironment.joinFuture(
          CompletableFuture.allOf(workers.threads.toArray(CompletableFuture<?>[]::new)));
    }
  }

  /** Applies a CPU-bound {@code action} to all items, {@code parallelism} at a time. */
  static <T> void processEach(
      List<T> items, int parallelism, Executor executor, Consumer<T> action) {
    StorageEnvironment system = StorageEnvironment.SYSTEM;

    new StorageEnvironment(system.time(), system.random(), executor, system.retryTimeout())
        .forEachInParallel(items, parallelism, action);
  }

  private void runWorker(Runnable afterBlock) {
    try {
      Worker worker = factory.get();
      for (long blockCount = 1; !isFinished && worker.processBlock(); blockCount++) {
        if (blockCount > 2) {
          afterBlock.run();
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      isFinished = true;
    }
  }

  private void startThread() {
    if (!isFinished && THREAD_PERMITS.tryAcquire()) {
      threads.add(
          CompletableFuture.runAsync(() -> runWorker(() -> {}), THREAD_PER_TASK)
              .whenComplete((_, _) -> THREAD_PERMITS.release()));
    }
  }
}
