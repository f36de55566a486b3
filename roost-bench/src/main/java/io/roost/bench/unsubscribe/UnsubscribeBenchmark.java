package io.roost.bench.unsubscribe;

import io.roost.bitmap.IdSetBuilder;
import io.roost.client.QueryResult;
import io.roost.client.RoostClient;
import io.roost.devstore.StoreControlClient;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.StoreLocation;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends one request per unsubscribe at a fixed rate while a writer is killed and ids are removed.
 * It measures the time from each request's scheduled start until every reader serves its version.
 */
public final class UnsubscribeBenchmark {
  private static final String SEGMENT = "opted-out";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

  /**
   * The size of a run. Only {@code duration}, which follows {@code warmUp}, is in the latencies.
   */
  public record Settings(
      long seed,
      int cardinality,
      int rate,
      double removalRate,
      int producerCount,
      int writerCount,
      int readerCount,
      int killCount,
      Duration warmUp,
      Duration duration) {}

  private record Acknowledgement(long id, long startNanos, long endNanos, long version) {}

  private final Settings settings;
  private final List<ManagedProcess> writers;
  private final List<RoostClient> readers;
  private final List<HttpClient> producers;

  /** By producer index. As in the Python client, a producer keeps its writer until that fails. */
  private final Map<Integer, Integer> writerIndexes = new ConcurrentHashMap<>();

  private final Queue<Acknowledgement> additions = new ConcurrentLinkedQueue<>();
  private final Queue<Acknowledgement> removals = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> retryCounts = new ConcurrentSkipListMap<>();
  private final Map<String, Long> failureCounts = new ConcurrentSkipListMap<>();

  /** For each reader, when it first answered from each version. */
  private final List<NavigableMap<Long, Long>> servedNanos = new ArrayList<>();

  private UnsubscribeBenchmark(Settings settings, LocalCluster services) {
    this.settings = settings;
    readers =
        services.startReaders(settings.readerCount(), List.of("--memory-limit", "512MiB")).stream()
            .map(reader ->
                RoostClient.builder(reader.getAddress())
                    .setOwnerRouting(false)
                    .setCheckTimeout(REQUEST_TIMEOUT)
                    .connect())
            .toList();
    writers =
        Stream.generate(() -> services.startWriter(LocalCluster.ANY_PORT, List.of()))
            .limit(settings.writerCount())
            .toList();
    producers =
        Stream.generate(() ->
                HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .executor(Thread::startVirtualThread)
                    .build())
            .limit(settings.producerCount())
            .toList();
  }

  /** Runs on an empty {@code cluster}. Returns false if a request failed or an update was lost. */
  public static boolean runBenchmark(
      Settings settings, TemporaryCluster cluster, Consumer<String> output) {
    URI endpoint =
        cluster
            .services
            .startStore(cluster.directory.resolve("data"), LocalCluster.ANY_PORT, List.of())
            .getUri();
    try (var control = new StoreControlClient(endpoint);
        var store =
            StoreLocation.parse(LocalCluster.STORE_URL, endpoint.toString())
                .withCredentials("loader", LocalCluster.SECRET_KEY)
                .open();
        var publisher = new Publisher(store)) {
      control.setSettings(StoreSettings.DEFAULT);
      var ids = new IdSetBuilder();
      ids.addAll(
          IntStream.range(0, settings.cardinality())
              .map(index -> (int) computeId(settings, index))
              .toArray(),
          0,
          settings.cardinality());
      SegmentVersion list =
          Objects.requireNonNull(publisher.publishSegment(SEGMENT, ids.build()).data());
      output.accept("%s%nThe list takes %,d bytes".formatted(settings, list.object().length()));
    }
    var benchmark = new UnsubscribeBenchmark(settings, cluster.services);
    try {
      long measuredNanos = benchmark.sendRequests();
      return benchmark.reportResults(measuredNanos, output);
    } finally {
      benchmark.readers.forEach(RoostClient::close);
      benchmark.producers.forEach(HttpClient::shutdownNow);
    }
  }

  /** A permutation of all ids. The list holds the first {@code cardinality} of them. */
  private static long computeId(Settings settings, int index) {
    int hash = (index + (int) settings.seed() * 0x7FEB352D) * 0x9E3779B1;
    return Integer.toUnsignedLong((hash ^ (hash >>> 15)) * 0x85EBCA6B);
  }

  /** Returns the end of the warm-up, once every reader serves every acknowledged version. */
  private long sendRequests() {
    long startNanos = System.nanoTime();
    long measuredNanos = startNanos + settings.warmUp().toNanos();
    CompletableFuture<Long> lastVersion =
        CompletableFuture.supplyAsync(
            () -> {
              StorageEnvironment.SYSTEM.runInParallel(
                  () ->
                      sendAtRate(
                          startNanos, settings.rate(), "add", settings.cardinality(), additions),
                  () -> sendAtRate(startNanos, settings.removalRate(), "remove", 0, removals),
                  () -> killWriters(measuredNanos));
              return Stream.concat(additions.stream(), removals.stream())
                  .mapToLong(Acknowledgement::version)
                  .max()
                  .orElse(1);
            },
            Thread::startVirtualThread);
    readers.forEach(_ -> servedNanos.add(new TreeMap<>(Map.of(0L, startNanos))));
    StorageEnvironment.SYSTEM.forEachInParallel(
        IntStream.range(0, readers.size()).boxed().toList(),
        readers.size(),
        index -> pollReader(readers.get(index), servedNanos.get(index), lastVersion));
    return measuredNanos;
  }

  private void pollReader(
      RoostClient reader, NavigableMap<Long, Long> served, CompletableFuture<Long> lastVersion) {
    long answeredNanos = System.nanoTime();
    while (!lastVersion.isDone() || served.lastKey() < lastVersion.join()) {
      try {
        long version = reader.contains(SEGMENT, computeId(settings, 0)).getVersion(SEGMENT);
        answeredNanos = System.nanoTime();
        served.putIfAbsent(version, answeredNanos);
      } catch (RoostException failure) {
        if (!failure.getCode().isRetryable()
            || System.nanoTime() - answeredNanos > REQUEST_TIMEOUT.toNanos()) {
          throw failure;
        }
        retryCounts.merge("check " + failure.getCode().getWireName(), 1L, Long::sum);
      }
      TimeSource.SYSTEM.sleep(POLL_INTERVAL);
    }
  }

  private void killWriters(long measuredNanos) {
    for (int index = 0; index < settings.killCount(); index++) {
      sleepUntil(
          measuredNanos + settings.duration().toNanos() * (index + 1) / (settings.killCount() + 1));
      ManagedProcess writer = writers.get(index % writers.size());
      writer.kill();
      writer.start();
    }
  }

  private void sendAtRate(
      long startNanos, double rate, String mode, int firstIndex, Queue<Acknowledgement> results) {
    try (var requests = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int count = 0;
          count < rate * settings.warmUp().plus(settings.duration()).toSeconds();
          count++) {
        int index = firstIndex + count;
        long scheduledNanos = startNanos + (long) (count * 1e9 / rate);
        sleepUntil(scheduledNanos);
        requests.execute(() -> {
          try {
            long version = sendUpdate(mode, index);
            results.add(
                new Acknowledgement(
                    computeId(settings, index), scheduledNanos, System.nanoTime(), version));
          } catch (RuntimeException | InterruptedException failure) {
            failureCounts.merge(mode + " " + failure.getMessage(), 1L, Long::sum);
          }
        });
      }
    }
  }

  /** Returns the update's version. Only a removal needs a start version. */
  private long sendUpdate(String mode, int index) throws InterruptedException {
    String path = "/v1/segments/" + SEGMENT;
    String target = "%s?mode=%s&load_id=%s".formatted(path, mode, UUID.randomUUID());
    if (mode.equals("remove")) {
      target += "&start_version=" + sendRequest(mode, index, "GET", path + "/version", "");
    }
    return sendRequest(mode, index, "PUT", target, computeId(settings, index) + "\n");
  }

  /** Repeats a request on one writer after another, and returns the version in its response. */
  private long sendRequest(String mode, int index, String method, String target, String content)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + REQUEST_TIMEOUT.toNanos();
    int producerIndex = index % producers.size();
    for (int attempt = 0; System.nanoTime() - deadlineNanos < 0; attempt++) {
      int writerIndex = writerIndexes.getOrDefault(producerIndex, producerIndex) % writers.size();
      HttpRequest request =
          HttpRequest.newBuilder(writers.get(writerIndex).getUri().resolve(target))
              .timeout(REQUEST_TIMEOUT)
              .method(method, HttpRequest.BodyPublishers.ofString(content))
              .build();
      String code = "disconnected";
      try {
        var response =
            producers.get(producerIndex).send(request, HttpResponse.BodyHandlers.ofString());
        JsonNode body = JsonMapper.shared().readTree(response.body());
        if (response.statusCode() == 200) {
          return body.required("version").longValue();
        }
        code = body.required("code").asString();
        if (response.statusCode() != 429 && response.statusCode() != 503) {
          throw new IllegalStateException(code);
        }
      } catch (IOException _) {
        // The writer was killed, and the load id makes the retry safe.
      }
      writerIndexes.put(producerIndex, writerIndex + 1);
      retryCounts.merge(mode + " " + code, 1L, Long::sum);
      Thread.sleep((attempt + 1) % writers.size() == 0 ? RETRY_INTERVAL : Duration.ZERO);
    }
    throw new IllegalStateException("timeout");
  }

  private boolean reportResults(long measuredNanos, Consumer<String> output) {
    output.accept(
        "Addition acknowledged:    "
            + formatLatencies(additions, measuredNanos, Acknowledgement::endNanos));
    output.accept(
        "Addition on every reader: "
            + formatLatencies(additions, measuredNanos, this::findServedNanos));
    output.accept(
        "Removal acknowledged:     "
            + formatLatencies(removals, measuredNanos, Acknowledgement::endNanos));
    long lostCount = countWrongAnswers(additions, true) + countWrongAnswers(removals, false);
    QueryResult<Long> count = readers.getFirst().count(SEGMENT);
    long expectedCount = (long) settings.cardinality() + additions.size() - removals.size();
    output.accept(
        "Versions: %d; retries: %s; failures: %s; lost updates: %d; cardinality: %d, expected %d"
            .formatted(
                count.getVersion(SEGMENT),
                retryCounts,
                failureCounts,
                lostCount,
                count.getValue(),
                expectedCount));
    return failureCounts.isEmpty() && lostCount == 0 && count.getValue() == expectedCount;
  }

  private long findServedNanos(Acknowledgement update) {
    return servedNanos.stream()
        .mapToLong(served -> served.ceilingEntry(update.version()).getValue())
        .max()
        .orElseThrow();
  }

  /** Checks each id in its acknowledged version, and in the current version on every reader. */
  private long countWrongAnswers(Collection<Acknowledgement> updates, boolean expected) {
    long wrongCount = 0;
    for (var batch :
        updates.stream().collect(Collectors.groupingBy(Acknowledgement::version)).entrySet()) {
      long[] ids = batch.getValue().stream().mapToLong(Acknowledgement::id).toArray();
      List<boolean[]> answers = new ArrayList<>();
      answers.add(readers.getFirst().containsEach(SEGMENT + "@" + batch.getKey(), ids).getValue());
      readers.forEach(reader -> answers.add(reader.containsEach(SEGMENT, ids).getValue()));
      for (boolean[] members : answers) {
        wrongCount +=
            IntStream.range(0, ids.length).filter(index -> members[index] != expected).count();
      }
    }
    return wrongCount;
  }

  private static String formatLatencies(
      Collection<Acknowledgement> updates,
      long measuredNanos,
      ToLongFunction<Acknowledgement> endNanos) {
    double[] seconds =
        updates.stream()
            .filter(update -> update.startNanos() - measuredNanos >= 0)
            .mapToDouble(update -> (endNanos.applyAsLong(update) - update.startNanos()) / 1e9)
            .sorted()
            .toArray();
    int count = seconds.length;
    return count == 0
        ? "no requests"
        : "p50 %.2f s, p99 %.2f s, max %.2f s of %,d requests"
            .formatted(
                seconds[count / 2], seconds[(int) (count * 0.99)], seconds[count - 1], count);
  }

  private static void sleepUntil(long nanos) {
    TimeSource.SYSTEM.sleep(Duration.ofNanos(nanos - System.nanoTime()));
  }
}
