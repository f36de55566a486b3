package io.roost.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.bench.report.Formats;
import io.roost.bench.report.Metric;
import io.roost.bench.report.Window;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.client.ResultIterator;
import io.roost.client.RoostClient;
import io.roost.protocol.ResultPart;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/**
 * The scenario that runs each kind of scan once, in turn. Each gets a window with its time and its
 * store reads, and the size of its result is verified.
 */
final class ScanDriver {
  private static final int REPEATED_COUNT_COUNT = 3;
  private static final int SPLIT_PART_COUNT = 100;
  private static final int UNION_SIZE = 256;
  private static final int BUFFER_BYTES = 1 << 16;

  private record ResultSize(long idCount, Map<String, Long> versions) {}

  private final RunContext run;
  private final RoostClient client;
  private final Fleet fleet;
  private final ColdCounts coldCounts;
  private final StoreMonitor storeMonitor;

  ScanDriver(
      RunContext run,
      RoostClient client,
      Fleet fleet,
      ColdCounts coldCounts,
      StoreMonitor storeMonitor) {
    this.run = run;
    this.client = client;
    this.fleet = fleet;
    this.coldCounts = coldCounts;
    this.storeMonitor = storeMonitor;
  }

  void runScans(Dataset dataset) {
    Query large = coldCounts.getQueries().getFirst();
    List<SyntheticSegment> others = dataset.getOtherSegments();
    SyntheticSegment smallest =
        Collections.min(others, Comparator.comparingLong(SyntheticSegment::getCardinality));
    measureScan(
        "small AND large count",
        Query.createIntersection(smallest, large.operands().getLast()),
        this::countIds);
    measureScan("first large count", large, this::countIds);
    for (int repeat = 0; repeat < REPEATED_COUNT_COUNT; repeat++) {
      measureScan("repeated large count", large, this::countIds);
    }
    measureScan("split into 100 parts", large, this::splitIds);
    List<SyntheticSegment> operands = others.subList(0, Math.min(UNION_SIZE, others.size()));
    measureScan(
        "union of " + operands.size(), Query.createUnion(operands, List.of()), this::countIds);
    Query exported = Query.createIntersection(large.operands().get(0), large.operands().get(1));
    measureScan("Java iteration", exported, this::iterateIds);
    measureScan("Roaring export", exported, query -> exportIds(query, "roaring"));
    measureScan("text export", exported, query -> exportIds(query, "text"));
  }

  private void measureScan(String name, Query query, Function<Query, ResultSize> scan) {
    long startReadCount = storeMonitor.readTotal(Metric.STORE_GETS);
    long startByteCount = storeMonitor.readTotal(Metric.STORE_READ_BYTES);
    long startNanos = run.clock.getNanos();
    ResultSize size = scan.apply(query);
    long endNanos = run.clock.getNanos();
    run.verifier.verifyCount(query, startNanos, size.idCount, size.versions);
    String note =
        "%s ids in %s ms, with %s GETs of %s MB"
            .formatted(
                size.idCount,
                TimeUnit.NANOSECONDS.toMillis(endNanos - startNanos),
                storeMonitor.readTotal(Metric.STORE_GETS) - startReadCount,
                Formats.formatDecimal(
                    (storeMonitor.readTotal(Metric.STORE_READ_BYTES) - startByteCount) / 1e6, 1));
    run.recorder.recordWindow(
        new Window(name, RunClock.toSecond(startNanos), RunClock.toSecond(endNanos) + 1, note));
  }

  private ResultSize countIds(Query query) {
    var answer = client.count(query.expression());
    return new ResultSize(answer.getValue(), answer.getVersions());
  }

  private ResultSize splitIds(Query query) {
    var answer = client.split(query.expression(), SPLIT_PART_COUNT);
    return new ResultSize(
        answer.getValue().stream().mapToLong(ResultPart::count).sum(), answer.getVersions());
  }

  /** Counts only ids that ascend, so that a repeated or misplaced page is a wrong answer. */
  private ResultSize iterateIds(Query query) {
    var answer = client.iterateMembers(query.expression());
    long idCount = 0;
    long previousId = -1;
    try (ResultIterator ids = answer.getValue()) {
      while (ids.hasNext()) {
        long id = ids.nextLong();
        idCount += id > previousId ? 1 : 0;
        previousId = id;
      }
    }
    return new ResultSize(idCount, answer.getVersions());
  }

  private ResultSize exportIds(Query query, String format) {
    String target =
        "/v1/export?format=" + format + "&q=" + URLEncoder.encode(query.expression(), UTF_8);
    var request =
        HttpRequest.newBuilder(URI.create("http://" + fleet.readers().getFirst() + target));
    if (fleet.tokens().read() != null) {
      request.header("Authorization", "Bearer " + fleet.tokens().read());
    }
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<InputStream> response =
          http.sendAsync(request.build(), BodyHandlers.ofInputStream()).join();
      try (InputStream body = response.body()) {
        if (response.statusCode() != 200) {
          throw new IOException(
              response.statusCode() + " " + new String(body.readAllBytes(), UTF_8));
        }
        return new ResultSize(
            format.equals("text") ? countLines(body) : countRoaringIds(body),
            coldCounts.getVersions());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("GET " + target + ": " + failure.getMessage(), failure);
    }
  }

  private static long countRoaringIds(InputStream body) throws IOException {
    var ids = new RoaringBitmap();
    ids.deserialize(new DataInputStream(new BufferedInputStream(body)), new byte[BUFFER_BYTES]);
    return ids.getLongCardinality();
  }

  private static long countLines(InputStream body) throws IOException {
    long lineCount = 0;
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int length = body.read(buffer); length >= 0; length = body.read(buffer)) {
      for (int index = 0; index < length; index++) {
        lineCount += buffer[index] == '\n' ? 1 : 0;
      }
    }
    return lineCount;
  }
}
