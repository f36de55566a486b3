package io.roost.bench.scan;

import io.roost.bench.workload.CountOracle;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.bitmap.Chunks;
import io.roost.client.ResultIterator;
import io.roost.client.RoostClient;
import io.roost.devstore.StoreControlClient;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.StoreStatistics;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.protocol.Arguments;
import io.roost.protocol.ResultPart;
import io.roost.storage.store.StoreLocation;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/** Runs counts and exports on fresh readers, verifies each result's size, and reports a table. */
public final class ScanBenchmark {
  private static final int CACHED_RUN_COUNT = 5;
  private static final int SPLIT_PART_COUNT = 100;

  /** Readers find each other within this time. */
  private static final Duration DISCOVERY_TIME = Duration.ofSeconds(5);

  /**
   * The size of a run.
   *
   * @param idCount the size of the id space, of which a large segment holds 76%
   * @param coldRunCount the number of cold counts, each over three segments of its own
   * @param readerOptions arguments of {@code roost reader}
   */
  public record Settings(
      long seed, long idCount, int coldRunCount, int readerCount, List<String> readerOptions) {
    public Settings {
      Arguments.checkRange("--ids", idCount, 1 << 20, 1L << 32);
      Arguments.checkRange("--cold-runs", coldRunCount, 2, 100);
      Arguments.checkRange("--readers", readerCount, 1, 1_000);
    }
  }

  /** Returns the number of ids in its result. */
  private interface Operation {
    long runOperation() throws IOException;
  }

  private final RoostClient client;
  private final StoreControlClient storeControl;
  private final URI readerUri;
  private final Consumer<String> output;
  private final CountOracle oracle = new CountOracle();

  private ScanBenchmark(
      RoostClient client, StoreControlClient storeControl, URI readerUri, Consumer<String> output) {
    this.client = client;
    this.storeControl = storeControl;
    this.readerUri = readerUri;
    this.output = output;
  }

  /** Starts a store and readers in the empty {@code cluster}, and writes each row to output. */
  public static void runBenchmark(
      Settings settings, LocalCluster cluster, Path dataDirectory, Consumer<String> output)
      throws IOException, InterruptedException {
    var dataset = new ScanDataset(settings.seed(), settings.idCount(), settings.coldRunCount());
    URI endpoint = cluster.startStore(dataDirectory, LocalCluster.ANY_PORT, List.of()).getUri();
    try (var storeControl = new StoreControlClient(endpoint)) {
      storeControl.setSettings(StoreSettings.UNLIMITED);
      dataset.publishSegments(
          StoreLocation.parse(LocalCluster.STORE_URL, endpoint.toString())
              .withCredentials("bench", LocalCluster.SECRET_KEY));
      storeControl.setSettings(StoreSettings.DEFAULT);
      URI readerUri =
          cluster
              .startReaders(settings.readerCount(), settings.readerOptions())
              .getFirst()
              .getUri();
      Thread.sleep(DISCOVERY_TIME);
      try (RoostClient client = RoostClient.builder(cluster.getReaderAddresses()).connect()) {
        new ScanBenchmark(client, storeControl, readerUri, output).measureAll(dataset);
      }
    }
  }

  private void measureAll(ScanDataset dataset) throws IOException {
    output.accept(
        "%-40s %14s %9s %7s %9s".formatted("Operation", "Result ids", "ms", "GETs", "MB read"));
    for (Query query : dataset.largeQueries) {
      measureCount("Cold count of three large segments", query);
    }

    List<SyntheticSegment> uncached = dataset.largeQueries.getLast().operands();
    measureCount(
        "1,000 clustered ids AND a large segment",
        Query.createIntersection(dataset.clusteredSegment, uncached.getLast()));

    Query repeated = dataset.largeQueries.getFirst();
    measureCount("Repeated count, which fills the caches", repeated);
    for (int run = 0; run < CACHED_RUN_COUNT; run++) {
      measureCount("Count with cached operands", repeated);
    }
    measureOperation(
        "Split of that result into 100 parts",
        computeCount(repeated),
        () ->
            client.split(repeated.expression(), SPLIT_PART_COUNT).getValue().stream()
                .mapToLong(ResultPart::count)
                .sum());

    String union =
        dataset.unionSegments.stream()
            .map(SyntheticSegment::getName)
            .collect(Collectors.joining(" OR "));
    measureOperation(
        "Cold union of 256 segments", dataset.countUnion(), () -> client.count(union).getValue());

    Query exported = Query.createIntersection(uncached.get(0), uncached.get(1));
    long count = computeCount(exported);
    measureOperation("Java iteration of two large segments", count, () -> iterateIds(exported));
    measureOperation("Roaring export of that result", count, () -> exportRoaring(exported));
    measureOperation("Text export of that result", count, () -> exportText(exported));
  }

  private void measureCount(String name, Query query) throws IOException {
    measureOperation(name, computeCount(query), () -> client.count(query.expression()).getValue());
  }

  private long computeCount(Query query) {
    return oracle.computeCount(query, query.operands().stream().mapToLong(_ -> 1).toArray());
  }

  private void measureOperation(String name, long expectedCount, Operation operation)
      throws IOException {
    StoreStatistics before = storeControl.getStatistics();
    long startNanos = System.nanoTime();
    long count = operation.runOperation();
    double millis = (System.nanoTime() - startNanos) / 1e6;
    if (count != expectedCount) {
      throw new IllegalStateException(
          "%s returned %d ids, expected %d".formatted(name, count, expectedCount));
    }
    StoreStatistics reads =
        storeControl.getStatistics().subtract(before).filterByKeyPrefix("data/");
    output.accept(
        String.format(
            Locale.ROOT,
            "%-40s %,14d %,9.0f %,7d %,9.2f",
            name,
            count,
            millis,
            reads.getRequestCount(),
            reads.getBytesSent() / 1e6));
  }

  /** Counts only ids that ascend, so that a repeated or misplaced page fails the run. */
  private long iterateIds(Query query) {
    long count = 0;
    long previousId = -1;
    try (ResultIterator ids = client.iterateMembers(query.expression()).getValue()) {
      while (ids.hasNext()) {
        long id = ids.nextLong();
        count += id > previousId ? 1 : 0;
        previousId = id;
      }
    }
    return count;
  }

  private long exportRoaring(Query query) throws IOException {
    try (var input = new DataInputStream(new BufferedInputStream(openExport(query, "roaring")))) {
      var ids = new RoaringBitmap();
      ids.deserialize(input, new byte[Chunks.BITMAP_LENGTH]);
      return ids.getLongCardinality();
    }
  }

  private long exportText(Query query) throws IOException {
    long lineCount = 0;
    byte[] buffer = new byte[1 << 16];
    try (InputStream input = openExport(query, "text")) {
      for (int length; (length = input.read(buffer)) >= 0; ) {
        for (int i = 0; i < length; i++) {
          lineCount += buffer[i] == '\n' ? 1 : 0;
        }
      }
    }
    return lineCount;
  }

  private InputStream openExport(Query query, String format) throws IOException {
    String expression = URLEncoder.encode(query.expression(), StandardCharsets.UTF_8);
    return readerUri
        .resolve("/v1/export?format=" + format + "&q=" + expression)
        .toURL()
        .openStream();
  }
}
