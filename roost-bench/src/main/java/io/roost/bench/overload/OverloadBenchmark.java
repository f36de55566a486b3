package io.roost.bench.overload;

import io.roost.bench.driver.SyntheticIdSet;
import io.roost.bench.workload.CountOracle;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.DatasetSettings;
import io.roost.bench.workload.IdSpace;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.Shape;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.client.RoostClient;
import io.roost.devstore.StoreControlClient;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.ReaderStatus;
import io.roost.query.memory.ResidentMemory;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.StoreLocation;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Fills one reader's cache, measures its peak goodput, and then offers a multiple of that over many
 * connections, beside billion-id intersections.
 */
public final class OverloadBenchmark {
  private static final int OVERLOAD_FACTOR = 5;
  private static final int INTERSECTION_COUNT = 64;
  private static final int PEAK_CONNECTION_COUNT = 16;
  private static final int SMALL_SEGMENT_COUNT = 40_000;
  private static final int SMALL_CARDINALITY = 100;
  private static final int PARALLELISM = 256;
  private static final long IDS_PER_PAGE = 1 << 18;
  private static final long RECOVERED_LATENCY_NANOS = 5_000_000;
  private static final int RECOVERED_CHECK_COUNT = 100;

  /** The parameters of a run. {@code duration} applies to each of its phases. */
  public record Settings(long seed, String memoryLimit, int connectionCount, Duration duration) {
    public Settings {
      Arguments.checkRange("--connections", connectionCount, PEAK_CONNECTION_COUNT, 25_000);
      Arguments.checkRange("--seconds", duration.toSeconds(), 1, 3600);
    }
  }

  private final Settings settings;
  private final ManagedProcess reader;
  private final HostPort address;
  private final RoostClient client;
  private final Consumer<String> output;
  private final Dataset dataset;
  private final List<SyntheticSegment> largeSegments;
  private final List<SyntheticSegment> smallSegments;
  private final LongAdder violationCount = new LongAdder();
  private final LongAdder refusedIntersectionCount = new LongAdder();
  private final Queue<Map.Entry<Query, Long>> intersectionResults = new ConcurrentLinkedQueue<>();

  private OverloadBenchmark(
      Settings settings, ManagedProcess reader, RoostClient client, Consumer<String> output) {
    this.settings = settings;
    this.reader = reader;
    this.address = HostPort.parse(reader.getAddress());
    this.client = client;
    this.output = output;
    var ids = new IdSpace(0, Dataset.STANDARD_ID_COUNT);
    dataset =
        new Dataset(
            new DatasetSettings(settings.seed(), Dataset.GLOBAL_COUNT + 1, SMALL_CARDINALITY, ids));
    largeSegments = new ArrayList<>(List.of(dataset.getHighValue(), dataset.getEuResidents()));
    while (largeSegments.size() * ids.idCount() / Byte.SIZE < getStatus().cacheCapacityBytes()) {
      int index = Dataset.GLOBAL_COUNT + largeSegments.size();
      largeSegments.add(dataset.createLargestSegment(index, "large-" + index));
    }
    smallSegments =
        IntStream.range(0, SMALL_SEGMENT_COUNT)
            .mapToObj(index ->
                new SyntheticSegment(
                    index,
                    "small-" + index,
                    Shape.EVEN,
                    SMALL_CARDINALITY,
                    ids,
                    settings.seed() + index))
            .toList();
  }

  /** Runs on an empty {@code cluster}. Returns false if an answer, a hint or the cap was wrong. */
  public static boolean runBenchmark(
      Settings settings, TemporaryCluster cluster, Consumer<String> output)
      throws InterruptedException {
    URI endpoint =
        cluster
            .services
            .startStore(
                cluster.directory.resolve("data"),
                LocalCluster.ANY_PORT,
                List.of("--latency", "0", "--bandwidth", "0"))
            .getUri();
    ManagedProcess reader =
        cluster
            .services
            .startReaders(1, List.of("--memory-limit", settings.memoryLimit()))
            .getFirst();
    var location =
        StoreLocation.parse(LocalCluster.STORE_URL, endpoint.toString())
            .withCredentials("loader", LocalCluster.SECRET_KEY);
    try (var control = new StoreControlClient(endpoint);
        var client =
            RoostClient.builder(reader.getAddress())
                .setCheckTimeout(Duration.ofMinutes(1))
                .setScanTimeout(Duration.ofMinutes(2))
                .connect()) {
      var benchmark = new OverloadBenchmark(settings, reader, client, output);
      benchmark.publishSegments(location);
      benchmark.fillCache();
      control.setSettings(StoreSettings.DEFAULT);
      return benchmark.measureOverload();
    }
  }

  private void publishSegments(StoreLocation location) {
    try (var store = location.open();
        var publisher = new Publisher(store)) {
      Consumer<SyntheticSegment> publish =
          segment -> publisher.publishSegment(segment.getName(), new SyntheticIdSet(segment, 1));
      largeSegments.forEach(publish);
      runInParallel(smallSegments.stream(), publish);
    }
  }

  private void fillCache() {
    runInParallel(
        smallSegments.stream(),
        segment -> client.contains(segment.getName() + "@>=1", segment.getMember(0)));
    for (SyntheticSegment segment : largeSegments) {
      runInParallel(
          LongStream.range(0, Dataset.STANDARD_ID_COUNT / IDS_PER_PAGE).boxed(),
          page -> client.contains(segment.getName(), page * IDS_PER_PAGE));
    }
    reportMemory("Filled");
  }

  private boolean measureOverload() throws InterruptedException {
    var blocks = new RequestBlocks(settings.seed(), largeSegments, smallSegments);
    double peakRate;
    try (var flood = new CheckFlood(address, blocks, PEAK_CONNECTION_COUNT)) {
      flood.startClosedLoop();
      Thread.sleep(settings.duration());
      peakRate = measureGoodput(flood);
      violationCount.add(flood.violationCount.sum());
      output.accept("Peak: %,.0f checks/s".formatted(peakRate));
    }
    try (var flood = new CheckFlood(address, blocks, settings.connectionCount())) {
      long endNanos = System.nanoTime() + settings.duration().toNanos();
      var intersections =
          CompletableFuture.runAsync(() ->
              runInParallel(
                  smallSegments.stream().limit(INTERSECTION_COUNT),
                  excluded -> repeatIntersection(excluded, endNanos)));
      flood.startOpenLoop(OVERLOAD_FACTOR * peakRate, settings.duration());
      double goodput = measureGoodput(flood);
      output.accept(
          "Offered: %.1f times the peak"
              .formatted(flood.offeredCount.sum() / peakRate / settings.duration().toSeconds()));
      double recoverySeconds = (waitForRecovery() - endNanos) / 1e9;
      intersections.join();
      output.accept(
          "Overload: %,.0f checks/s, %.0f%% of the peak; recovered after %.1f s"
              .formatted(goodput, 100 * goodput / peakRate, recoverySeconds));
      output.accept(
          "Checks: %,d offered, %,d sent, %,d answered, %,d refused; %,d connections refused"
              .formatted(
                  flood.offeredCount.sum(),
                  flood.sentCount.sum(),
                  flood.answerCount.sum(),
                  flood.refusalCount.sum(),
                  flood.refusedConnectionCount.sum()));
      violationCount.add(flood.violationCount.sum());
    }
    verifyIntersections();
    output.accept("Wrong answers and failures without a retry hint: " + violationCount.sum());
    return reportMemory("After overload") && violationCount.sum() == 0;
  }

  private double measureGoodput(CheckFlood flood) throws InterruptedException {
    long startCount = flood.answerCount.sum();
    long startNanos = System.nanoTime();
    Thread.sleep(settings.duration());
    return (flood.answerCount.sum() - startCount) * 1e9 / (System.nanoTime() - startNanos);
  }

  /** Returns the time at which a series of consecutive fast checks ends. */
  private long waitForRecovery() {
    for (int fastCount = 0; fastCount < RECOVERED_CHECK_COUNT; ) {
      long startNanos = System.nanoTime();
      client.contains(dataset.getHighValue().getName(), 0);
      fastCount = System.nanoTime() - startNanos <= RECOVERED_LATENCY_NANOS ? fastCount + 1 : 0;
    }
    return System.nanoTime();
  }

  private void repeatIntersection(SyntheticSegment excluded, long endNanos) {
    Query query = Query.createExclusion(dataset.getHighValue(), dataset.getEuResidents(), excluded);
    while (System.nanoTime() - endNanos < 0) {
      try {
        intersectionResults.add(Map.entry(query, client.count(query.expression()).getValue()));
      } catch (RoostException error) {
        (error.getRetryAfterMillis() > 0 ? refusedIntersectionCount : violationCount).increment();
      }
    }
  }

  private void verifyIntersections() {
    var oracle = new CountOracle();
    violationCount.add(
        intersectionResults.stream()
            .distinct()
            .filter(result ->
                oracle.computeCount(result.getKey(), new long[] {1, 1, 1}) != result.getValue())
            .count());
    output.accept(
        "Intersections: %d completed, %d refused until their deadline"
            .formatted(intersectionResults.size(), refusedIntersectionCount.sum()));
  }

  /** Returns whether the peak resident memory is within the limit. */
  private boolean reportMemory(String phase) {
    ReaderStatus status = getStatus();
    long peakBytes =
        ResidentMemory.read(ProcessHandle.of(reader.getPid()).orElseThrow()).peakBytes();
    output.accept(
        "%s: %d MiB cached, %.1f%% of the limit; peak RSS %d of %d MiB"
            .formatted(
                phase,
                status.cacheUsedBytes() >> 20,
                100.0 * status.cacheUsedBytes() / status.memoryLimitBytes(),
                peakBytes >> 20,
                status.memoryLimitBytes() >> 20));
    return peakBytes <= status.memoryLimitBytes();
  }

  private ReaderStatus getStatus() {
    return client.getStatusAsync(address).join();
  }

  static <T> void runInParallel(Stream<T> items, Consumer<T> action) {
    items
        .gather(
            Gatherers.mapConcurrent(
                PARALLELISM,
                item -> {
                  action.accept(item);
                  return item;
                }))
        .forEach(_ -> {});
  }
}
