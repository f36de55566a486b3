package io.roost.devstore;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Request counts since the test store started. Narrow them with filters, then read the sums. */
public record StoreStatistics(List<Counter> counters) {
  /**
   * The requests of one client, operation and top-level directory.
   *
   * @param client the access key id
   * @param keyPrefix the key up to its first slash, such as {@code data/}, or ""
   * @param requestCount all requests, throttled and failed ones included
   */
  public record Counter(
      String client,
      StoreOperation operation,
      String keyPrefix,
      long requestCount,
      long throttledCount,
      long faultCount,
      long bytesSent,
      long bytesReceived) {
    private Counter negate() {
      return new Counter(
          client,
          operation,
          keyPrefix,
          -requestCount,
          -throttledCount,
          -faultCount,
          -bytesSent,
          -bytesReceived);
    }
  }

  public StoreStatistics filter(Predicate<Counter> predicate) {
    return new StoreStatistics(counters.stream().filter(predicate).toList());
  }

  public StoreStatistics filterByClient(String accessKeyId) {
    return filter(counter -> counter.client().equals(accessKeyId));
  }

  public StoreStatistics filterByOperation(StoreOperation operation) {
    return filter(counter -> counter.operation() == operation);
  }

  public StoreStatistics filterByKeyPrefix(String keyPrefix) {
    return filter(counter -> counter.keyPrefix().equals(keyPrefix));
  }

  /** Returns statistics whose sums cover only the requests after {@code earlier}. */
  public StoreStatistics subtract(StoreStatistics earlier) {
    return new StoreStatistics(
        Stream.concat(counters.stream(), earlier.counters.stream().map(Counter::negate)).toList());
  }

  public long getRequestCount() {
    return sumCounters(Counter::requestCount);
  }

  public long getThrottledCount() {
    return sumCounters(Counter::throttledCount);
  }

  /** Returns the response body bytes that the store sent. */
  public long getBytesSent() {
    return sumCounters(Counter::bytesSent);
  }

  public long getBytesReceived() {
    return sumCounters(Counter::bytesReceived);
  }

  private long sumCounters(ToLongFunction<Counter> field) {
    return counters.stream().mapToLong(field).sum();
  }
}
