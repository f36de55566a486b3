package io.roost.bench.workload;

import io.roost.protocol.Arguments;

/**
 * Everything that determines the {@link Traffic} on a dataset.
 *
 * @param campaignCount the number of campaigns that run at once
 * @param minAudienceCardinality audiences have between 1 and 50 times this many members
 * @param publishesPerHour a tenth of these replace a global segment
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
    Arguments.checkRange("campaignCount", campaignCount, 1, 100_000);
    Arguments.checkRange("minAudienceCardinality", minAudienceCardinality, 1, 1L << 32);
    Arguments.checkRange("publishesPerHour", publishesPerHour, 0, 1_000_000);
    Arguments.checkRange("countsPerHour", countsPerHour, 0, 1_000_000);
    Arguments.checkRange("burstStartSeconds", burstStartSeconds, 0, Integer.MAX_VALUE);
    Arguments.checkRange("offsetSeconds", offsetSeconds, 0, 1_000_000);
  }
}
