package io.roost.cli.dev;

import io.roost.bitmap.IdSet;
import io.roost.cli.options.StoreOptions;
import io.roost.client.QueryResult;
import io.roost.client.RoostClient;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.storage.VirtualThreads;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;

@Command(
    name = "demo",
    description = "Start a local cluster, query sample segments during a publish, and stop.")
final class DemoCommand implements Callable<Integer> {
  private static final String EXPRESSION = "high-value AND eu-residents EXCLUDING opted-out";
  private static final DemoSegment HIGH_VALUE = new DemoSegment("high-value", 2);
  private static final DemoSegment EU_RESIDENTS = new DemoSegment("eu-residents", 3);
  private static final List<DemoSegment> OPTED_OUT_VERSIONS =
      List.of(new DemoSegment("opted-out", 50), new DemoSegment("opted-out", 10));

  /** In the result until version 2 of opted-out. */
  private static final long CHANGED_ID = 30;

  private static final int READER_COUNT = 2;
  private static final int MIN_CHECK_COUNT = 5_000;
  private static final int WARM_UP_ROUND_COUNT = 100;
  private static final int WARM_UP_CONCURRENCY = 200;

  @Override
  public Integer call() throws IOException {
    System.out.printf(
        "Starting a test store with 20-80 ms latency and %d readers of 512 MiB.%n", READER_COUNT);
    try (var cluster = new TemporaryCluster("roost-demo-")) {
      LocalCluster services = cluster.services;
      services.startStore(cluster.directory.resolve("data"), LocalCluster.ANY_PORT, List.of());
      String endpoint = services.getStore().getUri().toString();
      try (ObjectStore store = StoreOptions.locateLocalStore(endpoint).open();
          var publisher = new Publisher(store)) {
        Stream.of(HIGH_VALUE, EU_RESIDENTS, OPTED_OUT_VERSIONS.getFirst())
            .forEach(segment -> publishSegment(publisher, segment));
        services.startReaders(READER_COUNT, List.of("--memory-limit", "512MiB"));
        try (RoostClient client = RoostClient.builder(services.getReaderAddresses()).connect()) {
          runQueries(client, publisher);
        }
      }
    }
    System.out.println(
        "\nEvery answer was verified. `roost dev` starts a cluster to try it yourself.");
    return 0;
  }

  private static void runQueries(RoostClient client, Publisher publisher) {
    System.out.println("\nQuerying " + EXPRESSION);
    printCount(client);
    printCheck(client);
    warmUpCaches(client);
    printCheckLatency(client, () -> true);

    System.out.println("\nQuerying while version 2 of opted-out is published");
    var publish =
        CompletableFuture.runAsync(
            () -> publishSegment(publisher, OPTED_OUT_VERSIONS.getLast()),
            VirtualThreads::startThread);
    var count = CompletableFuture.runAsync(() -> printCount(client), VirtualThreads::startThread);
    var background = CompletableFuture.allOf(publish, count);
    printCheckLatency(client, background::isDone);
    background.join();

    System.out.println("\nQuerying after the client has seen opted-out@>=2");
    client.count("opted-out@>=2");
    printCheck(client);
    printCount(client);
  }

  private static void publishSegment(Publisher publisher, DemoSegment segment) {
    IdSet ids = segment.buildIds();
    long startNanos = System.nanoTime();
    long version = publisher.publishSegment(segment.name(), ids).version();
    printTimed(
        startNanos,
        "published %s@%d: %,d ids".formatted(segment.name(), version, ids.getCardinality()));
  }

  private static void printCheck(RoostClient client) {
    long startNanos = System.nanoTime();
    QueryResult<Boolean> result = checkId(client, CHANGED_ID).join();
    printTimed(startNanos, "contains " + CHANGED_ID + ": " + result);
  }

  private static void printCount(RoostClient client) {
    long startNanos = System.nanoTime();
    QueryResult<Long> result = client.count(EXPRESSION);
    printTimed(startNanos, "count: %,d at %s".formatted(result.getValue(), result.getVersions()));
    DemoSegment optedOut = getOptedOut(result);
    verifyResult(
        result,
        LongStream.range(0, DemoSegment.ID_LIMIT).filter(id -> isMember(id, optedOut)).count());
  }

  private static void warmUpCaches(RoostClient client) {
    long startNanos = System.nanoTime();
    for (int round = 0; round < WARM_UP_ROUND_COUNT; round++) {
      Stream.generate(() -> checkRandomId(client))
          .limit(WARM_UP_CONCURRENCY)
          .toList()
          .forEach(CompletableFuture::join);
    }
    printTimed(
        startNanos,
        "warmed the caches with %,d checks".formatted(WARM_UP_ROUND_COUNT * WARM_UP_CONCURRENCY));
  }

  private static void printCheckLatency(RoostClient client, BooleanSupplier isFinished) {
    var latencies = new Histogram(3);
    long startNanos = System.nanoTime();
    while (latencies.getTotalCount() < MIN_CHECK_COUNT || !isFinished.getAsBoolean()) {
      long checkStartNanos = System.nanoTime();
      checkRandomId(client).join();
      latencies.recordValue(System.nanoTime() - checkStartNanos);
    }
    printTimed(
        startNanos,
        "%,d sequential checks of random ids: p50 %.2f ms, p99 %.2f ms"
            .formatted(
                latencies.getTotalCount(),
                latencies.getValueAtPercentile(50) / 1e6,
                latencies.getValueAtPercentile(99) / 1e6));
  }

  private static CompletableFuture<QueryResult<Boolean>> checkRandomId(RoostClient client) {
    return checkId(client, ThreadLocalRandom.current().nextInt(DemoSegment.ID_LIMIT));
  }

  private static CompletableFuture<QueryResult<Boolean>> checkId(RoostClient client, long id) {
    return client
        .containsAsync(EXPRESSION, id)
        .thenApply(result -> verifyResult(result, isMember(id, getOptedOut(result))));
  }

  private static DemoSegment getOptedOut(QueryResult<?> result) {
    return OPTED_OUT_VERSIONS.get((int) result.getVersion("opted-out") - 1);
  }

  private static boolean isMember(long id, DemoSegment optedOut) {
    return HIGH_VALUE.containsId(id) && EU_RESIDENTS.containsId(id) && !optedOut.containsId(id);
  }

  private static <T> QueryResult<T> verifyResult(QueryResult<T> result, T expected) {
    if (!expected.equals(result.getValue())) {
      throw new IllegalStateException("wrong answer: expected " + expected + ", got " + result);
    }
    return result;
  }

  private static void printTimed(long startNanos, String message) {
    System.out.printf("%9.1f ms  %s%n", (System.nanoTime() - startNanos) / 1e6, message);
  }
}
