package io.roost.bench.overload;

import io.roost.bench.driver.SyntheticIdSet;
import io.roost.bench.overload.RequestKinds.Kind;
import io.roost.devstore.StoreControlClient;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.protocol.HostPort;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.StoreLocation;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/**
 * Measures one reader over HTTP: the cost of small counts, goodput at multiples of its capacity,
 * light requests beside heavy clients, and cancellation. A wrong answer ends the run.
 */
public final class AdmissionBenchmark {
  private static final List<Integer> LOAD_FACTORS = List.of(1, 2, 5, 16);

  private final RequestKinds kinds;
  private final HostPort address;
  private final StoreControlClient store;
  private final Duration duration;
  private final Consumer<String> output;

  private AdmissionBenchmark(
      RequestKinds kinds,
      HostPort address,
      StoreControlClient store,
      Duration duration,
      Consumer<String> output) {
    this.kinds = kinds;
    this.address = address;
    this.store = store;
    this.duration = duration;
    this.output = output;
  }

  /** Runs on an empty {@code cluster}. {@code duration} applies to each phase. */
  public static void runBenchmark(
      long seed, Duration duration, TemporaryCluster cluster, Consumer<String> output)
      throws InterruptedException, ExecutionException, IOException {
    var kinds = new RequestKinds(seed);
    URI endpoint =
        cluster
            .services
            .startStore(cluster.directory.resolve("data"), LocalCluster.ANY_PORT, List.of())
            .getUri();
    var location = StoreLocation.parse(LocalCluster.STORE_URL, endpoint.toString());
    try (var objects = location.withCredentials("loader", LocalCluster.SECRET_KEY).open();
        var publisher = new Publisher(objects)) {
      OverloadBenchmark.runInParallel(
          kinds.segments.stream(),
          segment -> publisher.publishSegment(segment.getName(), new SyntheticIdSet(segment, 1)));
    }
    List<String> options = List.of("--memory-limit", "1GiB", "--cache-limit", "16MiB");
    var address = HostPort.parse(cluster.services.startReaders(1, options).getFirst().getAddress());
    try (var store = new StoreControlClient(endpoint)) {
      new AdmissionBenchmark(kinds, address, store, duration, output).runPhases();
    }
  }

  private void runPhases() throws InterruptedException, ExecutionException, IOException {
    measureLightRequests("While warming up");
    for (Kind kind : List.of(kinds.cachedCheck, kinds.smallCount, kinds.wideUnion)) {
      runCallers(kind, 1);
      output.accept(
          "One caller, %s: p50 %.3f ms"
              .formatted(kind.name(), runCallers(kind, 1).getLatencyMillis(50)));
    }
    measureGoodput(kinds.cachedCheck, 16);
    measureGoodput(kinds.coldBatch, 4);
    measureGoodput(kinds.cachedBatch, 4);
    measureGoodput(kinds.largeCount, 4);
    measureCancellation();
    measureLightRequests("Alone");
    measureIsolation(kinds.coldBatch, 64);
    measureIsolation(kinds.slowPage, 3);
    measureIsolation(kinds.slowExport, 24);
    measureIsolation(kinds.wideBatch, 8);
  }

  private CallerGroup runCallers(Kind kind, int callerCount)
      throws InterruptedException, ExecutionException {
    var callers = new CallerGroup(address, kind, callerCount, Duration.ZERO);
    Thread.sleep(duration);
    callers.stopCallers();
    return callers;
  }

  /** {@code callerCount} callers are enough to keep the reader at its capacity. */
  private void measureGoodput(Kind kind, int callerCount)
      throws InterruptedException, ExecutionException {
    runCallers(kind, callerCount);
    for (int factor : LOAD_FACTORS) {
      long startBytes = getStoreBytes();
      long startNanos = System.nanoTime();
      CallerGroup callers = runCallers(kind, callerCount * factor);
      long answerCount = callers.latencyNanos.getTotalCount();
      output.accept(
          "Goodput, %s, %d callers: %,.1f/s, %,d refused, %.1f MB from the store per answer"
              .formatted(
                  kind.name(),
                  callerCount * factor,
                  answerCount * 1e9 / (System.nanoTime() - startNanos),
                  callers.refusalCount.sum(),
                  (getStoreBytes() - startBytes) / 1e6 / answerCount));
    }
  }

  private void measureCancellation() throws IOException, InterruptedException {
    var _ = getDemandReadCounters(); // The first request for metrics loads their classes.
    var callers = new ArrayList<HttpCaller>();
    for (int i = 0; i < 16; i++) {
      callers.add(new HttpCaller(address));
      callers.getLast().sendRequest(kinds.coldBatch.requests().get(i));
    }
    Thread.sleep(300);
    for (HttpCaller caller : callers) {
      caller.close();
    }
    long closeNanos = System.nanoTime();
    long lastReadNanos = closeNanos;
    for (List<String> previous = getDemandReadCounters();
        System.nanoTime() - lastReadNanos < 1_000_000_000; ) {
      Thread.sleep(10);
      List<String> counters = getDemandReadCounters();
      lastReadNanos = counters.equals(previous) ? lastReadNanos : System.nanoTime();
      previous = counters;
    }
    output.accept(
        "Store reads stop %.0f ms after 16 cold batches are cancelled"
            .formatted((lastReadNanos - closeNanos) / 1e6));
  }

  private void measureIsolation(Kind kind, int callerCount)
      throws InterruptedException, ExecutionException {
    var heavyCallers = new CallerGroup(address, kind, callerCount, Duration.ZERO);
    measureLightRequests("Beside %d callers of a %s".formatted(callerCount, kind.name()));
    heavyCallers.stopCallers();
  }

  private void measureLightRequests(String title) throws InterruptedException, ExecutionException {
    List<Kind> lightKinds =
        List.of(
            kinds.cachedCheck,
            kinds.coldCheck,
            kinds.smallPage,
            kinds.cachedBatch,
            kinds.smallCount);
    List<CallerGroup> groups =
        lightKinds.stream()
            .map(kind -> new CallerGroup(address, kind, 1, Duration.ofMillis(10)))
            .toList();
    Thread.sleep(duration);
    output.accept(title + ":");
    for (int i = 0; i < groups.size(); i++) {
      CallerGroup group = groups.get(i);
      group.stopCallers();
      output.accept(
          "  %s: p50 %.2f ms, p99 %.2f ms, %d answered, %d refused"
              .formatted(
                  lightKinds.get(i).name(),
                  group.getLatencyMillis(50),
                  group.getLatencyMillis(99),
                  group.latencyNanos.getTotalCount(),
                  group.refusalCount.sum()));
    }
  }

  /** Returns the reader's counters of store requests and bytes for checks and batches. */
  private List<String> getDemandReadCounters() throws IOException {
    try (var caller = new HttpCaller(address)) {
      caller.sendRequest(HttpCaller.Request.createGet("/metrics", ""));
      return caller
          .readBody()
          .lines()
          .filter(line -> line.matches("roost_store_(requests|bytes)_total.*(check|batch).*"))
          .toList();
    }
  }

  private long getStoreBytes() {
    return store.getStatistics().getBytesSent();
  }
}
