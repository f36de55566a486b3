package io.roost.cache;

/**
 * How far a cache has loaded its share of the assignment, in expected probes per second. A page is
 * missing if it is worth caching and is not cached yet.
 *
 * @param missingServedRate of the missing pages whose checks this reader receives
 * @param missingIncomingRate of the missing pages whose checks it receives only in the target
 * @param shareHitRate of all replica pages
 */
public record LoadProgress(
    double missingServedRate, double missingIncomingRate, double shareHitRate) {
  public static final LoadProgress UNKNOWN =
      new LoadProgress(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, 0);
}
