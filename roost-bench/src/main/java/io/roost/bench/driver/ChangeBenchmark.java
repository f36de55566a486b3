package io.roost.bench.driver;

import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.IdSpace;
import io.roost.bench.workload.Shape;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.Page;
import io.roost.client.RoostClient;
import io.roost.devstore.StoreControlClient;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.StoreStatistics;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.protocol.Arguments;
import io.roost.storage.ObjectKey;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToDoubleFunction;

/**
 * Adds and removes scattered ids of a hot segment under verified checks, and reports what the
 * readers fetch, evict and miss.
 */
public final class ChangeBenchmark {
  private static final String SEGMENT = "opted-out";
  private static final int CHANGED_ID_COUNT = 1000;
  private static final int CHECKS_PER_SECOND = 2000;
  private static final Duration WARM_UP_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_WARM_UP_INTERVAL_COUNT = 24;

  /** Every reader serves a version within this time of its acknowledgement. */
  private static final Duration SWITCH_TIME = Duration.ofSeconds(3);

  /**
   * The size of a run.
   *
   * @param interval the shortest time between the starts of two publishes
   * @param readerOptions arguments of {@code roost reader}
   */
  public record Settings(
      long seed,
      long cardinality,
      int publishCount,
      Duration interval,
      int maxStoreLatencyMillis,
      int readerCount,
      List<String> readerOptions,
      Path readerLauncher) {
    public Settings {
      Arguments.checkRange("--ids", cardinality, 1 << 20, Dataset.STANDARD_ID_COUNT);
      Arguments.checkRange("--publishes", publishCount, 1, 1_000);
      Arguments.checkRange("--readers", readerCount, 1, 1_000);
    }
  }

  private final Settings settings;
  private final LocalCluster cluster;
  private final SyntheticSegment segment;

  /** Distinct ids. Version 2 inverts the first {@link #CHANGED_ID_COUNT}, and so on. */
  private final long[] changedIds;

  private final LongAdder checkCount = new LongAdder();
  private final LongAdder failedCheckCount = new LongAdder();
  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();

  /** Creates a benchmark that starts its services in the empty {@code cluster}. */
  public ChangeBenchmark(Settings settings, LocalCluster cluster) {
    this.settings = settings;
    this.cluster = cluster;
    segment =
        new SyntheticSegment(
            0,
            SEGMENT,
            Shape.EVEN,
            settings.cardinality,
            new IdSpace(0, Dataset.STANDARD_ID_COUNT),
            settings.seed);
    changedIds =
        new SplittableRandom(settings.seed)
            .longs(0, Dataset.STANDARD_ID_COUNT)
            .distinct()
            .limit((long) settings.publishCount * CHANGED_ID_COUNT)
            .toArray();
  }

  /** Returns the report. Throws if a check was answered wrongly. */
  public String runBenchmark(Path dataDirectory) throws IOException, InterruptedException {
    URI endpoint = cluster.startStore(dataDirectory, LocalCluster.ANY_PORT, List.of()).getUri();
    cluster.setLauncher(settings.readerLauncher);
    try (var storeControl = new StoreControlClient(endpoint);
        ObjectStore store =
            StoreLocation.parse(LocalCluster.STORE_URL, endpoint.toString())
                .withCredentials("bench", LocalCluster.SECRET_KEY)
                .open();
        var publisher = new Publisher(store)) {
      int objectLength =
          Objects.requireNonNull(
                  publisher.publishSegment(SEGMENT, new SyntheticIdSet(segment, 1)).data())
              .object()
              .length();
      storeControl.setSettings(
          StoreSettings.DEFAULT.withLatency(
              settings.maxStoreLatencyMillis / 4, settings.maxStoreLatencyMillis));
      cluster.startReaders(settings.readerCount, settings.readerOptions);
      try (RoostClient client = RoostClient.builder(cluster.getReaderAddresses()).connect()) {
        Thread sender = Thread.ofPlatform().daemon().start(() -> sendChecks(client));
        waitUntilMissesEnd();
        String report = measurePublishes(publisher, storeControl, objectLength);
        outcome.complete(true);
        sender.join();
        StorageEnvironment.joinFuture(outcome);
        return report;
      }
    }
  }

  private void waitUntilMissesEnd() throws IOException, InterruptedException {
    double previousCount = -1;
    for (int i = 0; i < MAX_WARM_UP_INTERVAL_COUNT; i++) {
      Thread.sleep(WARM_UP_INTERVAL);
      double missCount = sumSamples(fetchMetrics(), "roost_cache_misses_total");
      if (missCount == previousCount) {
        return;
      }
      previousCount = missCount;
    }
  }

  private String measurePublishes(
      Publisher publisher, StoreControlClient storeControl, int objectLength)
      throws IOException, InterruptedException {
    StoreStatistics storeBefore = storeControl.getStatistics();
    List<String> metricsBefore = fetchMetrics();
    checkCount.reset();
    failedCheckCount.reset();
    long startNanos = System.nanoTime();
    for (int index = 0; index < settings.publishCount; index++) {
      var _ =
          publisher
              .beginLoad(SEGMENT, LoadOptions.DEFAULT)
              .publishUpdate(IdUpdate.of(selectIds(index, false), selectIds(index, true)));
      Thread.sleep(
          settings.interval.multipliedBy(index + 1L).minusNanos(System.nanoTime() - startNanos));
    }
    double publishRate = 1e9 * settings.publishCount / (double) (System.nanoTime() - startNanos);
    Thread.sleep(SWITCH_TIME);

    List<String> metricsAfter = fetchMetrics();
    ToDoubleFunction<String> increase =
        name -> sumSamples(metricsAfter, name) - sumSamples(metricsBefore, name);
    StoreStatistics reads =
        storeControl.getStatistics().subtract(storeBefore).filterByKeyPrefix(ObjectKey.PREFIX);
    double storeBytes =
        (double) (reads.getBytesSent() - reads.filterByClient("bench").getBytesSent());
    double percentPerByte = 100.0 / objectLength / settings.publishCount;
    return String.format(
        Locale.ROOT,
        """
        %d publishes at %.2f a second of an object of %.1f MB
        Per publish, of its size: %.2f%% from the store, %.2f%% from peers, at most %.2f%% evicted
        %.3f%% of %,d checks missed, and %,d failed\
        """,
        settings.publishCount,
        publishRate,
        objectLength / 1e6,
        percentPerByte * storeBytes,
        percentPerByte * increase.applyAsDouble("roost_fill_received_bytes_total"),
        percentPerByte * increase.applyAsDouble("roost_cache_evictions_total") * Page.MAX_LENGTH,
        100 * increase.applyAsDouble("roost_cache_misses_total") / checkCount.doubleValue(),
        checkCount.sum(),
        failedCheckCount.sum());
  }

  /** Returns the ids of one publish whose membership in version 1 is {@code isMember}. */
  private IdSet selectIds(int publishIndex, boolean isMember) {
    return IdSet.of(
        Arrays.stream(
                changedIds, publishIndex * CHANGED_ID_COUNT, (publishIndex + 1) * CHANGED_ID_COUNT)
            .filter(id -> segment.contains(1, id) == isMember)
            .mapToInt(id -> (int) id)
            .toArray());
  }

  /** Every other check asks for an id that some version changes. */
  private void sendChecks(RoostClient client) {
    var random = new SplittableRandom(settings.seed + 1);
    Map<Long, Integer> changeVersions = new HashMap<>();
    for (int index = 0; index < changedIds.length; index++) {
      changeVersions.put(changedIds[index], 2 + index / CHANGED_ID_COUNT);
    }
    for (long dueNanos = System.nanoTime();
        !outcome.isDone();
        dueNanos += 1_000_000_000 / CHECKS_PER_SECOND) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      long id =
          random.nextBoolean()
              ? changedIds[random.nextInt(changedIds.length)]
              : random.nextLong(Dataset.STANDARD_ID_COUNT);
      var _ =
          client
              .containsAsync(SEGMENT, id)
              .whenComplete((result, failure) -> {
                checkCount.increment();
                if (failure != null) {
                  failedCheckCount.increment();
                  return;
                }
                boolean isInverted =
                    result.getVersion(SEGMENT)
                        >= changeVersions.getOrDefault(id, Integer.MAX_VALUE);
                if (result.getValue() != (segment.contains(1, id) != isInverted)) {
                  outcome.completeExceptionally(
                      new IllegalStateException("id " + id + " has the wrong answer " + result));
                }
              });
    }
  }

  private List<String> fetchMetrics() throws IOException {
    List<String> pages = new ArrayList<>();
    for (ManagedProcess reader : cluster.getReaders()) {
      try (InputStream input = reader.getUri().resolve("/metrics").toURL().openStream()) {
        pages.add(new String(input.readAllBytes(), StandardCharsets.UTF_8));
      }
    }
    return pages;
  }

  private static double sumSamples(List<String> pages, String name) {
    return pages.stream().mapToDouble(page -> FleetMonitor.parseSample(page, name)).sum();
  }
}
