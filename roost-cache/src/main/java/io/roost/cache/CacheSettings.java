package io.roost.cache;

import io.roost.cache.memory.EliasFano;
import java.util.Set;

/**
 * The cache's memory budgets.
 *
 * @param dataBytes off-heap memory for cached pages
 * @param metadataBytes heap memory for page directories, page tables and hit statistics
 * @param disabledFeatures empty in a reader; the simulator disables a feature to measure its gain
 */
public record CacheSettings(long dataBytes, long metadataBytes, Set<Feature> disabledFeatures) {
  /** The parts of the policy. journal/decisions/cache-policy.md gives the gain of each. */
  public enum Feature {
    ELIAS_FANO,
    PREFETCH,
    READ_AHEAD,
    VERSION_WARMING,
    CHANGE_DETECTION,
    FLEET_RATES,
    KEY_WEIGHTS,
    RECENCY_WINDOWS
  }

  public static CacheSettings of(long dataBytes, long metadataBytes) {
    return new CacheSettings(dataBytes, metadataBytes, Set.of());
  }

  /** Returns the bytes that a page occupies while cached. */
  public int getCachedLength(int storedLength, int cardinality, int keySpan, int chunkCount) {
    return isEnabled(Feature.ELIAS_FANO)
        ? EliasFano.chooseLength(storedLength, cardinality, keySpan, chunkCount)
        : storedLength;
  }

  public boolean isEnabled(Feature feature) {
    return !disabledFeatures.contains(feature);
  }
}
