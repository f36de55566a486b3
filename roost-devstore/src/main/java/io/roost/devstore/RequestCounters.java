package io.roost.devstore;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** The live counters behind {@link StoreStatistics}. Thread-safe. */
final class RequestCounters {
  private static final int MAX_COUNTER_COUNT = 100_000;
  private static final String OVERFLOW_LABEL = "other";

  private record Labels(String client, StoreOperation operation, String keyPrefix) {}

  private record ObjectReader(String path, String client) {}

  /** The counters of one combination of labels. */
  static final class Counter {
    final LongAdder requestCount = new LongAdder();
    final LongAdder throttledCount = new LongAdder();
    final LongAdder faultCount = new LongAdder();
    final LongAdder bytesSent = new LongAdder();
    final LongAdder bytesReceived = new LongAdder();

    private StoreStatistics.Counter createSnapshot(Labels labels) {
      return new StoreStatistics.Counter(
          labels.client,
          labels.operation,
          labels.keyPrefix,
          requestCount.sum(),
          throttledCount.sum(),
          faultCount.sum(),
          bytesSent.sum(),
          bytesReceived.sum());
    }
  }

  private final Map<Labels, Counter> counters = new ConcurrentHashMap<>();
  private final Map<ObjectReader, Long> bytesSentByObject = new ConcurrentHashMap<>();

  Counter getCounter(S3Request request) {
    Labels labels = new Labels(request.client(), request.getOperation(), request.getDirectories(1));
    if (counters.size() >= MAX_COUNTER_COUNT && !counters.containsKey(labels)) {
      labels = new Labels(OVERFLOW_LABEL, request.getOperation(), OVERFLOW_LABEL);
    }
    return counters.computeIfAbsent(labels, _ -> new Counter());
  }

  void addObjectBytesSent(S3Request request, long byteCount) {
    bytesSentByObject.merge(
        new ObjectReader(request.getPath(), request.client()), byteCount, Long::sum);
  }

  long getObjectBytesSent(String pathPrefix, List<String> excludedClientPrefixes) {
    return bytesSentByObject.entrySet().stream()
        .filter(entry -> entry.getKey().path.startsWith(pathPrefix))
        .filter(
            entry -> excludedClientPrefixes.stream().noneMatch(entry.getKey().client::startsWith))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  StoreStatistics getStatistics() {
    return new StoreStatistics(
        counters.entrySet().stream()
            .map(entry -> entry.getValue().createSnapshot(entry.getKey()))
            .toList());
  }
}
