package io.roost.bench.workload;

import io.roost.protocol.Arguments;

/**
 * Everything that determines a {@link Dataset}.
 *
 * @param segmentCount the number of segments, including the three global ones
 */
public record DatasetSettings(
    long seed, int segmentCount, long medianCardinality, IdSpace idSpace) {
  public DatasetSettings {
    Arguments.checkRange("segmentCount", segmentCount, Dataset.GLOBAL_COUNT + 1, 10_000_000);
    Arguments.checkRange("medianCardinality", medianCardinality, 1, 1L << 32);
  }
}
