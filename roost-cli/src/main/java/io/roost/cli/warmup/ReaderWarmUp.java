package io.roost.cli.warmup;

import io.roost.client.RoostClient;
import io.roost.devstore.Polling;
import io.roost.protocol.HostPort;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.VirtualThreads;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends sample traffic to two temporary readers, so that the JVM loads and compiles the code of
 * hits, misses, forwarded checks and counts. Interpreted, that code cannot keep up with a full
 * load.
 */
final class ReaderWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderWarmUp.class);

  /** Takes the methods of a native check past the optimizing compiler's invocation threshold. */
  private static final int ROUND_COUNT = 48;

  private static final int ROUNDS_PER_CLIENT = 4;
  static final int TRAINING_ROUNDS_PER_START = 5 * ROUNDS_PER_CLIENT;
  private static final Duration SHUTDOWN_DURATION = Duration.ofMillis(200);
  private static final int AUDIENCE_COUNT = 11;
  private static final int TRAINING_AUDIENCE_COUNT = 400;

  /** The first requests of a new JVM on a busy machine can outlast the default timeouts. */
  private static final Duration CLIENT_TIMEOUT = Duration.ofMinutes(1);

  private final AtomicInteger completedRoundCount = new AtomicInteger();
  private final @Nullable Path trainingDirectory;

  /** Ends the rounds even if a library has cleared the interrupt status. */
  private volatile boolean isCancelled;

  /**
   * A training run has time for many segments, and for a fleet that restarts on its disk caches.
   *
   * @param trainingDirectory receives those caches, or null for the warm-up of a real reader
   */
  ReaderWarmUp(@Nullable Path trainingDirectory) {
    this.trainingDirectory = trainingDirectory;
  }

  /**
   * Runs the remaining rounds until {@code timeout} or until {@code end} completes, and returns
   * whether none remain. A failure is only logged.
   */
  boolean warmUp(Duration timeout, CompletableFuture<Void> end) throws InterruptedException {
    long startNanos = System.nanoTime();
    try {
      runWithoutLogging(ROUND_COUNT, timeout.minus(SHUTDOWN_DURATION), end);
      LOGGER.info(
          "Warmed up with {} of {} rounds of sample requests in {} ms",
          getCompletedRoundCount(),
          ROUND_COUNT,
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    } catch (ExecutionException failure) {
      LOGGER.warn("The warm-up failed, so the first requests will be slower", failure.getCause());
    }
    return getCompletedRoundCount() == ROUND_COUNT;
  }

  int getCompletedRoundCount() {
    return completedRoundCount.get();
  }

  void runWithoutLogging(int roundCount, Duration timeout, CompletableFuture<Void> end)
      throws InterruptedException, ExecutionException {
    isCancelled = false;
    // The temporary readers' membership changes would read like those of the real fleet.
    try (var filter = new StandardErrorFilter();
        // An interrupt ends the socket reads of a virtual thread too.
        var executor = VirtualThreads.createExecutor()) {
      Future<Boolean> rounds =
          executor.submit(() -> {
            filter.muteCurrentThread();
            runRounds(roundCount);
            return true;
          });
      var _ = end.thenRun(() -> rounds.cancel(true));
      try {
        rounds.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException | CancellationException _) {
        isCancelled = true;
        rounds.cancel(true);
      }
    }
  }

  void runRounds(int roundCount) throws IOException, InterruptedException, ExecutionException {
    boolean isTraining = trainingDirectory != null;
    var store = new InMemoryObjectStore();
    var environment =
        new StorageEnvironment(
            TimeSource.SYSTEM, StorageEnvironment.SYSTEM.random(), Runnable::run, Duration.ZERO);
    try (var publisher = new Publisher(store, environment);
        var rangeServer = new RangeServer(store);
        ObjectStore rangeStore = rangeServer.getLocation().open();
        var fleet = new SampleFleet(store, rangeStore, trainingDirectory)) {
      var traffic =
          new SampleTraffic(
              publisher, fleet.getToken(), isTraining ? TRAINING_AUDIENCE_COUNT : AUDIENCE_COUNT);
      traffic.publishSegments();
      if (isCancelled) {
        return;
      }
      List<HostPort> readers = List.of(fleet.startReader(), fleet.startReader());
      if (isTraining) {
        Polling.waitUntil(fleet::isReady);
      }
      for (int clientIndex = 0; getCompletedRoundCount() < roundCount; clientIndex++) {
        if (isTraining
            && clientIndex > 0
            && getCompletedRoundCount() % TRAINING_ROUNDS_PER_START == 0) {
          fleet.stopReaders();
          readers = List.of(fleet.startReader(), fleet.startReader());
        }
        HostPort reader = readers.get(clientIndex % readers.size());
        try (RoostClient client =
            RoostClient.builder(reader.toString())
                .setToken(fleet.getToken())
                .setThreadCount(1)
                .setConnectTimeout(CLIENT_TIMEOUT)
                .setCheckTimeout(CLIENT_TIMEOUT)
                .connect()) {
          do {
            if (isCancelled) {
              return;
            }
            traffic.sendRound(client, reader);
          } while (completedRoundCount.incrementAndGet() < roundCount
              && getCompletedRoundCount() % ROUNDS_PER_CLIENT != 0);
        }
      }
    }
  }
}
