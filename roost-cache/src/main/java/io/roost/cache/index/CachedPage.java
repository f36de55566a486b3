package io.roost.cache.index;

import io.roost.cache.memory.StoredPage;
import org.jspecify.annotations.Nullable;

/**
 * The record of a page that is cached, being read, pinned or recently probed. Any thread may call
 * {@link #recordProbe}: a lost update only blurs an estimate. The rest belongs to the cache thread.
 */
public final class CachedPage extends StoredPage {
  /** A smaller {@link #hitCount} is not worth a record. */
  public static final float MIN_HIT_COUNT = 0.1f;

  public final CachedVersion version;

  /** The probes that the policy has not counted yet. */
  public int newProbeCount;

  /** Those of them whose id differs from that of the probe before. */
  public int newDistinctCount;

  /** The counted probes, hits and misses alike, with exponential decay. */
  public float hitCount;

  /** The active tick of the last counted probe. */
  public int lastHitTick;

  /** The active tick of the last probe that found {@link #hitCount} to be no outlier. */
  public int lastNormalTick;

  public byte pendingReadCount;
  public byte pinCount;

  // The page's list in the eviction queue, and its neighbours there.
  public short listIndex;
  public @Nullable CachedPage previous;
  public @Nullable CachedPage next;

  /** The last generation of the {@link ProbeBuffer} that this page was offered to. */
  char bufferGeneration;

  /** The id of the last probe. */
  public int lastId = -1;

  CachedPage(CachedVersion version, int firstKey, int lastKey, int storedLength, int cardinality) {
    super(firstKey, lastKey, storedLength, cardinality);
    this.version = version;
  }

  /** Returns whether {@code id} differs from the id of the previous probe. */
  public boolean recordProbe(int id) {
    boolean isDistinct = id != lastId;
    lastId = id;
    newProbeCount++;
    newDistinctCount += isDistinct ? 1 : 0;
    return isDistinct;
  }
}
