package io.roost.devstore;

/**
 * The timing and rate limits of the test store. A rate of 0 means unlimited. A rate limit is a
 * token bucket with one second of burst. A key's prefix is its first two directories.
 *
 * @param bytesPerSecond the bandwidth of one connection
 * @param clockOffsetMillis what the store's clock adds to the system clock
 * @param syncsWrites whether acknowledged writes survive a power loss. They survive a kill anyway.
 * @param returnsShortPages whether each page of a listing has a random length, which may be 0, and
 *     a page that has keys may report the end too early
 */
public record StoreSettings(
    int minLatencyMillis,
    int maxLatencyMillis,
    long bytesPerSecond,
    int readsPerSecond,
    int writesPerSecond,
    int prefixReadsPerSecond,
    int prefixWritesPerSecond,
    long clockOffsetMillis,
    boolean syncsWrites,
    boolean returnsShortPages) {
  /** No added latency and no limits. */
  public static final StoreSettings UNLIMITED =
      new StoreSettings(0, 0, 0, 0, 0, 0, 0, 0, true, false);

  /** 20-80 ms a request and 90 MB/s a connection, without rate limits. */
  public static final StoreSettings DEFAULT =
      UNLIMITED.withLatency(20, 80).withBandwidth(90_000_000);

  public StoreSettings {
    checkNonNegative("min_latency_millis", minLatencyMillis);
    if (maxLatencyMillis < minLatencyMillis) {
      throw new IllegalArgumentException(
          "max_latency_millis %d is below min_latency_millis %d"
              .formatted(maxLatencyMillis, minLatencyMillis));
    }
    checkNonNegative("bytes_per_second", bytesPerSecond);
    checkNonNegative("reads_per_second", readsPerSecond);
    checkNonNegative("writes_per_second", writesPerSecond);
    checkNonNegative("prefix_reads_per_second", prefixReadsPerSecond);
    checkNonNegative("prefix_writes_per_second", prefixWritesPerSecond);
  }

  public StoreSettings withLatency(int minMillis, int maxMillis) {
    return new StoreSettings(
        minMillis,
        maxMillis,
        bytesPerSecond,
        readsPerSecond,
        writesPerSecond,
        prefixReadsPerSecond,
        prefixWritesPerSecond,
        clockOffsetMillis,
        syncsWrites,
        returnsShortPages);
  }

  public StoreSettings withBandwidth(long byteRate) {
    return new StoreSettings(
        minLatencyMillis,
        maxLatencyMillis,
        byteRate,
        readsPerSecond,
        writesPerSecond,
        prefixReadsPerSecond,
        prefixWritesPerSecond,
        clockOffsetMillis,
        syncsWrites,
        returnsShortPages);
  }

  public StoreSettings withRateLimits(int readRate, int writeRate) {
    return new StoreSettings(
        minLatencyMillis,
        maxLatencyMillis,
        bytesPerSecond,
        readRate,
        writeRate,
        prefixReadsPerSecond,
        prefixWritesPerSecond,
        clockOffsetMillis,
        syncsWrites,
        returnsShortPages);
  }

  public StoreSettings withPrefixRateLimits(int readRate, int writeRate) {
    return new StoreSettings(
        minLatencyMillis,
        maxLatencyMillis,
        bytesPerSecond,
        readsPerSecond,
        writesPerSecond,
        readRate,
        writeRate,
        clockOffsetMillis,
        syncsWrites,
        returnsShortPages);
  }

  public StoreSettings withClockOffset(long offsetMillis) {
    return new StoreSettings(
        minLatencyMillis,
        maxLatencyMillis,
        bytesPerSecond,
        readsPerSecond,
        writesPerSecond,
        prefixReadsPerSecond,
        prefixWritesPerSecond,
        offsetMillis,
        syncsWrites,
        returnsShortPages);
  }

  /** Returns settings for a disposable store, whose writes need not wait for the disk. */
  public StoreSettings withoutSync() {
    return new StoreSettings(
        minLatencyMillis,
        maxLatencyMillis,
        bytesPerSecond,
        readsPerSecond,
        writesPerSecond,
        prefixReadsPerSecond,
        prefixWritesPerSecond,
        clockOffsetMillis,
        false,
        returnsShortPages);
  }

  public StoreSettings withShortPages() {
    return new StoreSettings(
        minLatencyMillis,
        maxLatencyMillis,
        bytesPerSecond,
        readsPerSecond,
        writesPerSecond,
        prefixReadsPerSecond,
        prefixWritesPerSecond,
        clockOffsetMillis,
        syncsWrites,
        true);
  }

  static void checkNonNegative(String name, long value) {
    if (value < 0) {
      throw new IllegalArgumentException(name + " must not be negative, but is " + value);
    }
  }
}
