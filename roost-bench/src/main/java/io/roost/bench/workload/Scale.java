package io.roost.bench.workload;

/** The standard sizes of a benchmark. */
@SuppressWarnings("ImmutableEnumChecker") // The records hold only numbers.
public enum Scale {
  /** Fits 2 cores and one minute. */
  SMOKE(new Servers(2, 1, 512, 0), new Data(300, 500, 100, 0), new Rates(2_000, 4, 600, 360)),
  LOCAL(new Servers(8, 1, 512, 0), new Data(40_000, 2_000, 1, 0), new Rates(100_000, 8, 600, 360)),
  /** {@link #FULL} on one machine: 160 times less data, and the same rate per reader. */
  RACK(
      new Servers(24, 3, 512, 0),
      new Data(40_000, 31_250, 160, 0),
      new Rates(36_000, 200, 600, 3_600)),
  FULL(
      new Servers(200, 3, 4_096, 0),
      new Data(40_000, 5_000_000, 1, 0),
      new Rates(300_000, 200, 600, 3_600)),
  /** Three times the rate of {@link #FULL}, on the data of {@link #LOCAL}. */
  DENSE(new Servers(8, 1, 512, 3), new Data(40_000, 2_000, 1, 0), new Rates(900_000, 8, 600, 360)),
  /** {@link #PEAK} on one machine, with about the same rate per reader and share of data cached. */
  PEAK_LOCAL(
      new Servers(9, 3, 512, 3),
      new Data(200_000, 50_000, 8, 400),
      new Rates(190_000, 12, 72_000, 360)),
  PEAK(
      new Servers(48, 3, 4_096, 80),
      new Data(1_000_000, 5_000_000, 1, 2_000),
      new Rates(1_000_000, 64, 360_000, 3_600));

  private static final long LOW_ID_COUNT = 50_000_000;
  private static final long STANDARD_MIN_AUDIENCE_CARDINALITY = 1_000_000;
  private static final int BURST_START_SECONDS = 180;

  private record Servers(int readerCount, int zoneCount, int memoryMebibytes, int diskGibibytes) {}

  private record Data(int segmentCount, long medianCardinality, int idDivisor, int tenantCount) {}

  private record Rates(
      int checksPerSecond, int campaignCount, int publishesPerHour, int countsPerHour) {}

  private final Servers servers;
  private final Data data;
  private final Rates rates;

  Scale(Servers servers, Data data, Rates rates) {
    this.servers = servers;
    this.data = data;
    this.rates = rates;
  }

  public int getReaderCount() {
    return servers.readerCount;
  }

  public int getZoneCount() {
    return servers.zoneCount;
  }

  public long getReaderMemoryBytes() {
    return (long) servers.memoryMebibytes << 20;
  }

  /** Returns the size of a reader's disk cache, or 0 if it has none. */
  public long getReaderDiskBytes() {
    return (long) servers.diskGibibytes << 30;
  }

  /** Only {@link Variant#LOW_IDS} has a dataset of its own. */
  public DatasetSettings createDatasetSettings(long seed, Variant variant) {
    long idCount = Dataset.STANDARD_ID_COUNT / data.idDivisor;
    long variantIdCount = variant == Variant.LOW_IDS ? Math.min(idCount, LOW_ID_COUNT) : idCount;
    return new DatasetSettings(
        seed,
        data.segmentCount,
        data.medianCardinality,
        new IdSpace(0, variantIdCount),
        data.tenantCount);
  }

  public TrafficSettings createTrafficSettings(long seed, Workload workload, Variant variant) {
    boolean flat = workload == Workload.FLAT;
    return new TrafficSettings(
        seed,
        workload,
        variant,
        flat ? rates.checksPerSecond / 5.0 : rates.checksPerSecond,
        flat ? 0.6 : 1.0,
        rates.campaignCount,
        STANDARD_MIN_AUDIENCE_CARDINALITY / data.idDivisor,
        rates.publishesPerHour,
        rates.countsPerHour,
        BURST_START_SECONDS,
        /* offsetSeconds= */ 0);
  }
}
