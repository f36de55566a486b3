package io.roost.cache.index;

import io.roost.protocol.placement.KeyDistribution;

/**
 * The policy's statistics of one version. Rates are per second and ticks are active ticks. A
 * density is a quantity per stored byte, weighted by the popularity of the byte's id range.
 * Confined to the cache thread.
 */
public final class VersionHistory {
  // Local counts.

  /** The sum of the pages' hit counts. */
  public float hitCount;

  /** The time that the counts covered at {@link #estimateTick}, which decays as they do. */
  public float exposureSeconds;

  public int lastHitTick;

  /** The longest of about the last 16 gaps between ticks with a hit. */
  public int longestGapTicks;

  /** The probes that may still be counted in {@link #lastHitTick}. */
  public float remainingBurstCount;

  public int surgeStartTick;
  public int surgeMissCount;

  /** The miss rate of the last surge, which holds until {@link #surgeEndTick}. */
  public float surgeRate;

  public int surgeEndTick;

  /** Until this tick, read-ahead is following a campaign through the version. */
  public int sequentialEndTick;

  /** The load reports with probes of batches, decayed up to the last of them. */
  public float batchReportCount;

  public int batchReportTick;

  /** The share of the last report's probes that came from batches. */
  public float batchShare;

  // The planner's estimate, for the whole fleet.

  public float fleetRate;
  public float fleetExposureSeconds;
  public int fleetRateTick;

  // The estimate that was derived from both at estimateTick.

  public int estimateTick;
  public KeyDistribution keyWeights = KeyDistribution.UNIFORM;
  public float estimatedHitCount;

  /** The density of the hit counts of the pages that are no outliers. */
  public float backgroundDensity;

  /** The density of the probes, local or fleet-wide, that support {@link #rateDensity}. */
  public float evidenceDensity;

  public float rateDensity;

  /** The share of outliers among the probed pages: the chance that a first hit finds another. */
  public float outlierShare;

  /** The expected hits on this reader. */
  public float hitRate;
}
