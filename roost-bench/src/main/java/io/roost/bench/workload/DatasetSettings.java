package io.roost.bench.workload;

import io.roost.protocol.Arguments;

/**
 * Everything that determines a {@link Dataset}.
 *
 * @param segmentCount the number of segments, including the three global ones
 * @param medianCardinality with tenants, the median of the largest tenant's segments
 * @param tenantCount the number of tenants, or 0 if every segment spans the whole id space
 */
public record DatasetSettings(
    long seed, int segmentCount, long medianCardinality, IdSpace idSpace, int tenantCount) {
  public DatasetSettings {
    Arguments.checkRange("segmentCount", segmentCount, Dataset.GLOBAL_COUNT + 1, 10_000_000);
    Arguments.checkRange("medianCardinality", medianCardinality, 1, 1L << 32);
    long maxTenantCount =
        Math.min(
            (segmentCount - Dataset.GLOBAL_COUNT) / Tenant.MIN_SEGMENT_COUNT,
            idSpace.idCount() / IdSpace.MIN_ID_COUNT);
    Arguments.checkRange("tenantCount", tenantCount, 0, maxTenantCount);
  }

  /** Creates the settings of a dataset without tenants. */
  public DatasetSettings(long seed, int segmentCount, long medianCardinality, IdSpace idSpace) {
    this(seed, segmentCount, medianCardinality, idSpace, 0);
  }
}
