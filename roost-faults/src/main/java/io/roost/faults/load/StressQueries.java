package io.roost.faults.load;

import io.roost.client.RoostClient;
import io.roost.faults.load.StressChecker.Call;
import io.roost.faults.model.Content;
import io.roost.faults.model.Oracle;
import io.roost.faults.model.Query;
import io.roost.faults.trace.QueryEvent.Protocol;
import io.roost.faults.trace.Response;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Callers that send each {@link StressShape} over each protocol, and obey retry hints. */
public final class StressQueries implements AutoCloseable {
  /** The requests that a caller of hot data sends before it waits, except over HTTP. */
  private static final int PIPELINE_DEPTH = 16;

  private final StressData data;
  private final StressChecker checker;
  private final List<URI> readers;
  private final boolean isProxied;
  private final RoostClient client;
  private final Map<Query, Long> repeatedAnswers = new ConcurrentHashMap<>();

  /**
   * Connects to {@code readers}.
   *
   * @param isProxied whether they are proxies that delay and close connections. Each workload then
   *     has one caller.
   */
  public StressQueries(
      StressData data, StressChecker checker, List<URI> readers, boolean isProxied) {
    this.data = data;
    this.checker = checker;
    this.readers = readers;
    this.isProxied = isProxied;
    client =
        ClusterAccess.configureClientOfUris(readers)
            .setOwnerRouting(!isProxied)
            .setScanTimeout(Duration.ofMinutes(1))
            .connect();
  }

  /** Starts the callers, which run until {@code tasks} stops. */
  public void startCallers(TaskGroup tasks, SplittableRandom random) {
    for (StressShape shape : StressShape.values()) {
      for (Protocol protocol : listProtocols(shape)) {
        for (int index = 0; index < (isProxied ? 1 : shape.callerCount); index++) {
          Transport transport = openTransport(protocol, index % readers.size(), tasks);
          SplittableRandom callerRandom = random.split();
          tasks.startTask(shape.name(), () -> runCaller(shape, transport, callerRandom, tasks));
        }
      }
    }
  }

  private void runCaller(
      StressShape shape, Transport transport, SplittableRandom random, TaskGroup tasks)
      throws IOException, InterruptedException {
    boolean isPipelined =
        (shape == StressShape.HOT_CHECK || shape == StressShape.HOT_BATCH)
            && transport.getProtocol() != Protocol.HTTP;
    for (Duration delay = Duration.ZERO; !tasks.awaitStop(delay); ) {
      List<Call> calls = new ArrayList<>();
      while (calls.size() < (isPipelined ? PIPELINE_DEPTH : 1)) {
        calls.add(sendQuery(shape, transport, random));
      }
      delay =
          Collections.max(
              calls.stream().map(checker::checkCall).map(StressChecker::getRetryDelay).toList());
    }
    closeTransport(transport);
  }

  /** Requires an answer to each shape over each protocol, so that refusing everything fails. */
  public void requireAnswers(SplittableRandom random) throws IOException, InterruptedException {
    for (StressShape shape : StressShape.values()) {
      for (Protocol protocol : listProtocols(shape)) {
        try (var tasks = new TaskGroup()) {
          Transport transport = openTransport(protocol, random.nextInt(readers.size()), tasks);
          long seed = random.nextLong();
          checker.requireSuccess(() -> sendQuery(shape, transport, new SplittableRandom(seed)));
          closeTransport(transport);
        }
      }
    }
  }

  private static List<Protocol> listProtocols(StressShape shape) {
    return Stream.of(Protocol.values()).filter(shape::isCarriedBy).toList();
  }

  private Transport openTransport(Protocol protocol, int readerIndex, TaskGroup tasks) {
    return switch (protocol) {
      case JAVA_CLIENT -> new JavaTransport(client);
      case HTTP -> new HttpTransport(readers, readerIndex, Duration.ZERO, tasks);
      case RESP ->
          new RespTransport(
              readers.get(readerIndex), ClusterAccess.READ_TOKEN, StressChecker.LONG_DEADLINE);
    };
  }

  /** All callers share the Java client. */
  private static void closeTransport(Transport transport) throws IOException {
    if (transport.getProtocol() != Protocol.JAVA_CLIENT) {
      transport.close();
    }
  }

  private Call sendQuery(StressShape shape, Transport transport, SplittableRandom random) {
    Query query = shape.generateQuery(random, transport.getProtocol());
    return new Call(
        (isProxied ? "Proxied " : "") + shape + " " + transport.getProtocol(),
        transport.sendQuery(query),
        shape.isCheck() ? StressChecker.CHECK_DEADLINE : StressChecker.LONG_DEADLINE,
        isProxied || shape.isStreamed(),
        response -> response.value() == getAnswer(shape, query, response));
  }

  private long getAnswer(StressShape shape, Query query, Response response) {
    List<Content> contents =
        IntStream.range(0, query.operands().size())
            .<Content>mapToObj(index ->
                data.getContent(
                    query.operands().get(index).segment(), response.versions().get(index)))
            .toList();
    LongSupplier oracle = () -> Oracle.computeAnswer(query, contents);
    return shape.isRepeated()
        ? repeatedAnswers.computeIfAbsent(query, _ -> oracle.getAsLong())
        : oracle.getAsLong();
  }

  @Override
  public void close() {
    client.close();
  }
}
