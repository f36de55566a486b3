package io.roost.bench.workload;

import io.roost.protocol.Arguments;

/**
 * Everything that determines the {@link Traffic} on a dataset.
 *
 * @param campaignCount the number of campaigns that run at once
 * @param minAudienceCardinality audiences have between 1 and 50 times this many members
 * @param publishesPerHour a tenth of these go to global segments, or with tenants to hot ones
 * @param burstStartSeconds when the minute of {@link Workload#BURST} starts
 * @param offsetSeconds how long the campaigns have run at time 0. Each value gives other checks,
 *     publishes and counts with the same popularity.
 */
public record TrafficSettings(
    long seed,
    Workload workload,
    Variant variant,
    double checksPerSecond,
    double zipfExponent,
    int campaignCount,
    long minAudienceCardinality,
    int publishesPerHour,
    int countsPerHour,
    int burstStartSeconds,
    int offsetSeconds) {
  public TrafficSettings {
    Arguments.checkRange("checksPerSecond", (long) checksPerSecond, 1, 100_000_000);
    if (!Double.isFinite(zipfExponent) || zipfExponent < 0) {
      throw Arguments.createError("zipfExponent must be at least 0, got " + zipfExponent);
    }
    if (workload == Workload.TENANTS && (variant != Variant.STANDARD || offsetSeconds != 0)) {
      throw Arguments.createError(
          "workload tenants takes no variant or offset, got " + variant + " and " + offsetSeconds);
    }
    Arguments.checkRange("campaignCount", campaignCount, 1, 100_000);
    Arguments.checkRange("minAudienceCardinality", minAudienceCardinality, 1, 1L << 32);
    Arguments.checkRange("publishesPerHour", publishesPerHour, 0, 1_000_000);
    Arguments.checkRange("countsPerHour", countsPerHour, 0, 1_000_000);
    Arguments.checkRange("burstStartSeconds", burstStartSeconds, 0, Integer.MAX_VALUE);
    Arguments.checkRange("offsetSeconds", offsetSeconds, 0, 1_000_000);
  }

  /** Returns the client calls per second outside a burst, which batches make fewer than checks. */
  public double getCallsPerSecond() {
    return workload == Workload.TENANTS
        ? checksPerSecond * TenantCheckStream.CALLS_PER_CHECK
        : checksPerSecond;
  }

  public double getPeakCallsPerSecond() {
    return getCallsPerSecond()
        * switch (workload) {
          case SEND, FLAT -> 1;
          case BURST -> Traffic.BURST_RATE_FACTOR;
          case TENANTS -> TenantSchedule.BURST_RATE_FACTOR;
        };
  }
}
