package io.roost.cache;

/**
 * How far a cache has loaded its share of the assignment, in expected probes per second.
 *
 * @param missingHitRate of the replica pages that are worth caching and are not cached yet
 * @param shareHitRate of all replica pages
 */
public record LoadProgress(double missingHitRate, double shareHitRate) {
  public static final LoadProgress UNKNOWN = new LoadProgress(Double.POSITIVE_INFINITY, 0);
}
