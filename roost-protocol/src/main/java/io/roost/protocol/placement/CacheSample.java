package io.roost.protocol.placement;

/**
 * What one reader's cache reports besides the probes of each segment.
 *
 * @param rangeKeys the probes of the segments that are placed by range
 * @param pageKeys the probes of all segments, with at most one per page and tick. So they show the
 *     many rarely used segments, and not the few hottest ones.
 * @param marginalHitRate the hits per second and byte of the pages that would be evicted next,
 *     discounted if a disk would answer them
 */
public record CacheSample(KeySample rangeKeys, KeySample pageKeys, float marginalHitRate) {
  public static final CacheSample EMPTY = new CacheSample(KeySample.EMPTY, KeySample.EMPTY, 0);
}
