package io.roost.faults.load;

import io.roost.client.RoostClient;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.model.Formula;
import io.roost.faults.model.Operand;
import io.roost.faults.model.Query;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.Trace;
import io.roost.faults.trace.TraceWriter;
import io.roost.protocol.RoostException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** The set of clients that query a cluster. */
public final class QueryLoad {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  /** Exceeds a reader's pause or restart plus several store outages. */
  private static final Duration RECOVERY_UNDER_FAULTS_TIMEOUT = Duration.ofMinutes(2);

  private static final int BATCH_FLOOD_CONNECTION_COUNT = 600;
  private static final long MIN_STALL_MICROS = 250_000;

  /** One batch per 99 single checks. */
  private static final List<Query.Kind> CHECK_KINDS =
      IntStream.range(0, 100)
          .mapToObj(index -> index == 0 ? Query.Kind.BATCH : Query.Kind.CHECK)
          .toList();

  private static final List<Query.Kind> SCAN_KINDS =
      List.of(
          Query.Kind.COUNT,
          Query.Kind.PAGES,
          Query.Kind.TEXT_EXPORT,
          Query.Kind.ROARING_EXPORT,
          Query.Kind.SPLIT);

  private final List<ManagedProcess> readers;
  private final TraceWriter trace;
  private final AtomicLongArray publishedVersions;
  private final SplittableRandom random;
  private volatile boolean allowsConnectFailures;

  public QueryLoad(
      List<ManagedProcess> readers,
      TraceWriter trace,
      AtomicLongArray publishedVersions,
      long seed) {
    this.readers = readers;
    this.trace = trace;
    this.publishedVersions = publishedVersions;
    this.random = new SplittableRandom(seed);
  }

  /** Lets a new client fail to connect, for a scenario that stops or floods all readers at once. */
  public void allowConnectFailures() {
    allowsConnectFailures = true;
  }

  /**
   * Starts checks and batches over every protocol. Few pass last-seen versions, because those force
   * readers to switch and would hide a reader that stays stale.
   */
  public void startChecks(TaskGroup tasks, int checksPerSecond, QueryGenerator.Mix mix) {
    tasks.startTask("stall-recorder", () -> recordStalls(tasks));
    var unconstrained = new QueryGenerator.Mix(mix.coldShare(), 0);
    startClient(
        tasks, connectToFleet(false), CHECK_KINDS, unconstrained, 0.84 * checksPerSecond, 16_384);
    double readerRate = (double) checksPerSecond / readers.size();
    for (int index = 0; index < readers.size(); index++) {
      RoostClient client =
          ClusterAccess.configureClient(List.of(readers.get(index)))
              .setOwnerRouting(false)
              .setLastSeenVersions(false)
              .connect();
      startClient(
          tasks,
          createTarget(index, new JavaTransport(client)),
          CHECK_KINDS,
          unconstrained,
          0.1 * readerRate,
          1024);
      startClient(
          tasks, createRespTarget(index), CHECK_KINDS, unconstrained, 0.05 * readerRate, 256);
      startClient(
          tasks,
          createHttpTarget(index, Duration.ZERO, tasks),
          CHECK_KINDS,
          mix,
          0.01 * readerRate,
          32);
    }
    tasks.startLoop(
        "last-seen-clients",
        Duration.ofSeconds(8),
        () -> {
          try (var phase = new TaskGroup()) {
            startClient(phase, connectToFleet(true), CHECK_KINDS, mix, 0.2 * checksPerSecond, 2048);
            tasks.awaitStop(Duration.ofSeconds(8));
          } catch (RoostException failure) {
            if (!allowsConnectFailures || !failure.getCode().isRetryable()) {
              throw failure;
            }
          }
        });
  }

  private void recordStalls(TaskGroup tasks) throws InterruptedException {
    long startMicros = trace.getTimeMicros();
    while (!tasks.awaitStop(Duration.ofMillis(20))) {
      // Virtual threads receive most responses.
      Thread.startVirtualThread(() -> {}).join();
      long endMicros = trace.getTimeMicros();
      if (endMicros - startMicros > MIN_STALL_MICROS) {
        trace.writeEvent(
            new Event.Injection(
                "client-stall",
                Event.Effect.CLIENT_STALL,
                Trace.ANY_READER,
                startMicros,
                endMicros));
      }
      startMicros = endMicros;
    }
  }

  /** Starts scans, explanations and cursors that pause for up to {@code maxPagePause}. */
  public void startScans(TaskGroup tasks, Duration maxPagePause) {
    var mix = new QueryGenerator.Mix(0.15, 0.2);
    startClient(
        tasks, connectToFleet(true), List.of(Query.Kind.COUNT, Query.Kind.PAGES), mix, 6, 8);
    for (int index = 0; index < readers.size(); index++) {
      QueryClient.Target httpTarget = createHttpTarget(index, maxPagePause, tasks);
      startClient(tasks, httpTarget, SCAN_KINDS, mix, 3, 4);
      startClient(tasks, httpTarget, List.of(Query.Kind.EXPLAIN), mix, 10, 8);
      startClient(tasks, httpTarget, List.of(Query.Kind.SLOW_PAGES), mix, 0.3, 256);
      startClient(tasks, createRespTarget(index), List.of(Query.Kind.COUNT), mix, 0.5, 2);
    }
  }

  /** Starts queries that name a segment twice. Many have mixed pins, and must be refused. */
  public void startRepeatedSegments(TaskGroup tasks) {
    var mix = new QueryGenerator.Mix(0, 0.7, QueryGenerator.Variant.REPEATED_SEGMENT);
    List<Query.Kind> kinds = List.of(Query.Kind.CHECK, Query.Kind.BATCH, Query.Kind.COUNT);
    startClient(tasks, connectToFleet(true), kinds, mix, 4, 8);
    for (int index = 0; index < readers.size(); index++) {
      QueryClient.Target httpTarget = createHttpTarget(index, Duration.ZERO, tasks);
      startClient(tasks, httpTarget, kinds, mix, 1, 4);
      startClient(tasks, httpTarget, SCAN_KINDS, mix, 0.5, 2);
      startClient(tasks, createRespTarget(index), kinds, mix, 1, 4);
    }
  }

  /** Starts batches that the Java client splits, and single checks that it merges. */
  public void startSplitAndMergedChecks(TaskGroup tasks) {
    // Without last-seen versions, the parts of a batch meet different versions more often.
    var spanning = new QueryGenerator.Mix(1, 0, QueryGenerator.Variant.SPANNING_BATCH);
    startClient(tasks, connectToFleet(false), List.of(Query.Kind.BATCH), spanning, 50, 256);
    var repeated = new QueryGenerator.Mix(0.05, 0, QueryGenerator.Variant.REPEATED_EXPRESSION);
    startClient(tasks, connectToFleet(true), List.of(Query.Kind.CHECK), repeated, 600, 2048);
  }

  /** Starts so many connections with batches of 10,000 ids that they exceed a reader's buffers. */
  public void startBatchFlood(TaskGroup tasks, int readerIndex) {
    var mix = new QueryGenerator.Mix(0, 0, QueryGenerator.Variant.LARGEST_BATCH);
    for (int connection = 0; connection < BATCH_FLOOD_CONNECTION_COUNT; connection++) {
      startClient(tasks, createRespTarget(readerIndex), List.of(Query.Kind.BATCH), mix, 2, 1);
    }
  }

  /** Starts more cold checks, scans and unpublished versions than one reader can serve. */
  public void startFlood(TaskGroup tasks, int readerIndex) {
    var mix = new QueryGenerator.Mix(1, 1);
    startClient(
        tasks,
        createHttpTarget(readerIndex, Duration.ZERO, tasks),
        List.of(Query.Kind.COUNT, Query.Kind.BATCH),
        mix,
        500,
        256);
    for (int connection = 0; connection < 8; connection++) {
      startClient(tasks, createRespTarget(readerIndex), CHECK_KINDS, mix, 2000, 512);
    }
  }

  /** Starts batches on the segments that do not fit in the cache, so that readers fetch pages. */
  public void startColdBatches(TaskGroup tasks) {
    for (int index = 0; index < readers.size(); index++) {
      startClient(
          tasks,
          createRespTarget(index),
          List.of(Query.Kind.BATCH),
          new QueryGenerator.Mix(1, 0),
          40,
          16);
    }
  }

  /** Reads every id of every segment. Each must end in an answer or a definite error. */
  public void readAllSegments() throws InterruptedException {
    for (Segment segment : Segment.ALL) {
      var operand = new Operand(segment, Operand.Constraint.NONE, 0);
      if (!exportSegment(segment.index() % readers.size(), operand, RECOVERY_TIMEOUT)) {
        return;
      }
    }
  }

  /** Exports {@code segment} from a reader of another cluster. */
  public static Response exportWithoutTrace(URI reader, Segment segment) {
    return new HttpTransport(List.of(reader), 0, Duration.ZERO, new TaskGroup())
        .sendQuery(Query.createExport(segment))
        .join();
  }

  /** Reads every id of {@code operand} from each reader, while faults continue. */
  public void readFromEachReader(Operand operand) {
    try (var exports = new TaskGroup()) {
      IntStream.range(0, readers.size())
          .forEach(index ->
              exports.startTask(
                  "export", () -> exportSegment(index, operand, RECOVERY_UNDER_FAULTS_TIMEOUT)));
    }
  }

  /**
   * Retries until an answer or a definite error. Records a crash and returns false on a timeout.
   */
  private boolean exportSegment(int readerIndex, Operand operand, Duration timeout)
      throws InterruptedException {
    var client =
        new QueryClient(trace, createHttpTarget(readerIndex, Duration.ZERO, new TaskGroup()));
    Query query = Query.createExport(Formula.SINGLE, List.of(operand));
    long deadlineMicros = trace.getTimeMicros() + timeout.toMillis() * 1000;
    while (true) {
      Response response = client.sendQuery(_ -> query).join();
      if (!response.allowsRetry()) {
        return true;
      }
      if (trace.getTimeMicros() > deadlineMicros) {
        trace.writeEvent(
            new Event.Crash(
                readers.get(readerIndex).getName(),
                trace.getTimeMicros(),
                "cannot export %s within %s: %s"
                    .formatted(query.formatExpression(), timeout, response)));
        return false;
      }
      Thread.sleep(200);
    }
  }

  private synchronized void startClient(
      TaskGroup tasks,
      QueryClient.Target target,
      List<Query.Kind> kinds,
      QueryGenerator.Mix mix,
      double queriesPerSecond,
      int maxPendingCount) {
    var generator = new QueryGenerator(random.split(), kinds, mix, publishedVersions);
    tasks.startTask(
        "client-" + target.transport().getProtocol() + "-" + kinds.getLast(),
        () ->
            new QueryClient(trace, target)
                .sendQueries(generator, queriesPerSecond, maxPendingCount, tasks));
  }

  private QueryClient.Target connectToFleet(boolean sendsLastSeenVersions) {
    RoostClient client =
        ClusterAccess.configureClient(readers)
            .setZone(sendsLastSeenVersions ? ClusterAccess.getZone(0) : null)
            .setConnectTimeout(RECOVERY_TIMEOUT)
            .setScanTimeout(Duration.ofMinutes(1))
            .setLastSeenVersions(sendsLastSeenVersions)
            .connect();
    Operand.Constraint expectation =
        sendsLastSeenVersions ? Operand.Constraint.SEEN_BY_CLIENT : Operand.Constraint.NONE;
    return new QueryClient.Target(
        new JavaTransport(client), Trace.ANY_READER, expectation, () -> 0);
  }

  private QueryClient.Target createHttpTarget(
      int readerIndex, Duration maxPagePause, TaskGroup tasks) {
    List<URI> addresses = readers.stream().map(ManagedProcess::getUri).toList();
    return createTarget(
        readerIndex, new HttpTransport(addresses, readerIndex, maxPagePause, tasks));
  }

  private QueryClient.Target createRespTarget(int readerIndex) {
    return createTarget(
        readerIndex,
        new RespTransport(readers.get(readerIndex).getUri(), ClusterAccess.READ_TOKEN));
  }

  private QueryClient.Target createTarget(int readerIndex, Transport transport) {
    return new QueryClient.Target(
        transport,
        readerIndex,
        Operand.Constraint.SERVED_BY_READER,
        readers.get(readerIndex)::getPid);
  }
}
