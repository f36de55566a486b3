package io.roost.bench.workload;

/** The standard sizes of a benchmark. */
public enum Scale {
  /** Fits 2 cores and one minute. */
  SMOKE(2, 1, 512, 300, 500, Dataset.STANDARD_ID_COUNT / 100, 2_000, 4, 360),
  LOCAL(8, 1, 512, 40_000, 2_000, Dataset.STANDARD_ID_COUNT, 100_000, 8, 360),
  /** {@link #FULL} on one machine: 160 times less data, and the same rate per reader. */
  RACK(24, 3, 512, 40_000, 31_250, Dataset.STANDARD_ID_COUNT / 160, 36_000, 200, 3_600),
  FULL(200, 3, 4_096, 40_000, 5_000_000, Dataset.STANDARD_ID_COUNT, 300_000, 200, 3_600);

  private static final long LOW_ID_COUNT = 50_000_000;
  private static final long STANDARD_MIN_AUDIENCE_CARDINALITY = 1_000_000;
  private static final int PUBLISHES_PER_HOUR = 600;
  private static final int BURST_START_SECONDS = 180;

  private final int readerCount;
  private final int zoneCount;
  private final int readerMemoryMebibytes;
  private final int segmentCount;
  private final long medianCardinality;
  private final long idCount;
  private final int checksPerSecond;
  private final int campaignCount;
  private final int countsPerHour;

  Scale(
      int readerCount,
      int zoneCount,
      int readerMemoryMebibytes,
      int segmentCount,
      long medianCardinality,
      long idCount,
      int checksPerSecond,
      int campaignCount,
      int countsPerHour) {
    this.readerCount = readerCount;
    this.zoneCount = zoneCount;
    this.readerMemoryMebibytes = readerMemoryMebibytes;
    this.segmentCount = segmentCount;
    this.medianCardinality = medianCardinality;
    this.idCount = idCount;
    this.checksPerSecond = checksPerSecond;
    this.campaignCount = campaignCount;
    this.countsPerHour = countsPerHour;
  }

  public int getReaderCount() {
    return readerCount;
  }

  public int getZoneCount() {
    return zoneCount;
  }

  public long getReaderMemoryBytes() {
    return (long) readerMemoryMebibytes << 20;
  }

  /** Only {@link Variant#LOW_IDS} has a dataset of its own. */
  public DatasetSettings createDatasetSettings(long seed, Variant variant) {
    long variantIdCount = variant == Variant.LOW_IDS ? Math.min(idCount, LOW_ID_COUNT) : idCount;
    return new DatasetSettings(
        seed, segmentCount, medianCardinality, new IdSpace(0, variantIdCount));
  }

  public TrafficSettings createTrafficSettings(long seed, Workload workload, Variant variant) {
    boolean flat = workload == Workload.FLAT;
    return new TrafficSettings(
        seed,
        workload,
        variant,
        flat ? checksPerSecond / 5.0 : checksPerSecond,
        flat ? 0.6 : 1.0,
        campaignCount,
        STANDARD_MIN_AUDIENCE_CARDINALITY * idCount / Dataset.STANDARD_ID_COUNT,
        PUBLISHES_PER_HOUR,
        countsPerHour,
        BURST_START_SECONDS,
        /* offsetSeconds= */ 0);
  }
}
