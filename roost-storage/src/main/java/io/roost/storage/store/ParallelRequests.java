package io.roost.storage.store;

import io.roost.protocol.RoostException;
import io.roost.storage.VirtualThreads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.IntFunction;

/** Runs blocking store requests concurrently. */
final class ParallelRequests {
  private ParallelRequests() {}

  /**
   * Returns the results of {@code request} for the indexes below {@code requestCount}, or throws
   * the first failure. Either way every request has ended. An interrupt is passed on to them.
   */
  static <T> List<T> callAll(int requestCount, IntFunction<T> request) {
    List<Future<T>> futures = new ArrayList<>();
    try (ExecutorService executor = VirtualThreads.createExecutor()) {
      for (int i = 0; i < requestCount; i++) {
        int index = i;
        futures.add(executor.submit(() -> request.apply(index)));
      }
    }
    for (Future<T> future : futures) {
      if (future.state() == Future.State.FAILED) {
        throw RoostException.from(future.exceptionNow());
      }
    }
    return futures.stream().map(Future::resultNow).toList();
  }
}
