package io.roost.storage;

import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The clock, randomness and threads of a publisher or collector. The simulation replaces all three.
 *
 * @param random a thread-safe source of nonces, load ids and jitter
 * @param executor runs catalog maintenance and parallel requests
 * @param retryTimeout how long one step is retried before its failure is reported
 * @param corruptionCheck decides when reads that fail verification count as {@code corrupt_data}
 */
public record StorageEnvironment(
    TimeSource time,
    RandomGenerator random,
    Executor executor,
    Duration retryTimeout,
    CorruptionCheck corruptionCheck) {
  public static final StorageEnvironment SYSTEM =
      new StorageEnvironment(
          TimeSource.SYSTEM,
          new SecureRandom(),
          VirtualThreads::startThread,
          Duration.ofSeconds(30));

  public StorageEnvironment(
      TimeSource time, RandomGenerator random, Executor executor, Duration retryTimeout) {
    this(time, random, executor, retryTimeout, CorruptionCheck.IMMEDIATE);
  }

  public StorageEnvironment withRetryTimeout(Duration timeout) {
    return new StorageEnvironment(time, random, executor, timeout, corruptionCheck);
  }

  public StorageEnvironment withExtendedCorruptionCheck() {
    return withCorruptionCheck(CorruptionCheck.EXTENDED);
  }

  public StorageEnvironment withCorruptionCheck(CorruptionCheck check) {
    return new StorageEnvironment(time, random, executor, retryTimeout, check);
  }

  /** Returns a retrier that waits on this environment's clock. */
  public StoreRetrier createRetrier() {
    return new StoreRetrier() {
      @Override
      public <T> T readVerified(Supplier<T> read) {
        return corruptionCheck.readVerified(StorageEnvironment.this, () -> call(read));
      }

      @Override
      public <T> T readVerified(ObjectStore store, Function<ObjectStore, T> read) {
        return corruptionCheck.readVerified(
            StorageEnvironment.this, store, view -> call(() -> read.apply(view)));
      }

      @Override
      public <T> T call(Supplier<T> request) {
        Backoff backoff = new Backoff(StorageEnvironment.this);
        while (true) {
          try {
            return request.get();
          } catch (StoreException failure) {
            if (!failure.isTransient()) {
              throw failure;
            }
            backoff.sleepOrThrow(failure);
          }
        }
      }
    };
  }

  /**
   * Applies {@code action} to all items, {@code parallelism} at a time, until the first failure.
   */
  public <T> void forEachInParallel(Collection<T> items, int parallelism, Consumer<T> action) {
    Queue<T> remaining = new ConcurrentLinkedQueue<>(items);
    Runnable worker =
        () -> {
          try {
            for (T item = remaining.poll(); item != null; item = remaining.poll()) {
              action.accept(item);
            }
          } finally {
            remaining.clear();
          }
        };
    CompletableFuture<?>[] workers = new CompletableFuture<?>[Math.min(parallelism, items.size())];
    Arrays.setAll(workers, _ -> CompletableFuture.runAsync(worker, executor));
    joinFuture(CompletableFuture.allOf(workers));
  }

  /** As {@link #forEachInParallel}, and returns the results in the order of {@code items}. */
  public <T, R> List<R> mapInParallel(List<T> items, int parallelism, Function<T, R> function) {
    Map<Integer, R> results = new ConcurrentSkipListMap<>();
    forEachInParallel(
        IntStream.range(0, items.size()).boxed().toList(),
        parallelism,
        index -> results.put(index, function.apply(items.get(index))));
    return List.copyOf(results.values());
  }

  /** Runs all {@code tasks} at once, and waits for them. */
  public void runInParallel(Runnable... tasks) {
    forEachInParallel(Arrays.asList(tasks), tasks.length, Runnable::run);
  }

  /** Waits for {@code future} and rethrows its original failure. */
  public static void joinFuture(CompletableFuture<?> future) {
    try {
      future.join();
    } catch (CompletionException failure) {
      switch (failure.getCause()) {
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw failure;
      }
    }
  }

  /** Returns the first outcome of up to three runs of {@code call}, started {@code delay} apart. */
  public <T> T callHedged(Duration delay, Supplier<T> call) {
    var result = new CompletableFuture<T>();
    for (int count = 0; count < 3 && !result.isDone(); count++) {
      if (!result.completeAsync(call, executor).isDone()) {
        joinFuture(
            CompletableFuture.anyOf(
                result, CompletableFuture.runAsync(() -> time.sleep(delay), executor)));
      }
    }
    joinFuture(result);
    return result.join();
  }
}
