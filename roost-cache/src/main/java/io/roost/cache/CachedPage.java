package io.roost.cache;

import org.jspecify.annotations.Nullable;

/**
 * The cache's record of one page of one version. It exists once the page has been requested. Only
 * the cache thread writes the fields declared here.
 */
public final class CachedPage extends HitHistory {
  /**
   * The default value of {@link #location}. {@link PageTable} publishes records without
   * synchronization, so every field that is not final must be valid at its default value.
   */
  static final long NO_LOCATION = 0;

  final char firstKey;
  final char lastKey;
  final char storedLength;
  final int cardinality;

  /** Where the {@link PageStore} holds the bytes. A value is never reused for other bytes. */
  volatile long location;

  /** 0 until the page has been read. Below {@link #storedLength} for the Elias-Fano form. */
  char cachedLength;

  /** The offset of the first container if the page is consecutive bitmaps, otherwise 0. */
  byte bitmapOffset;

  volatile boolean isCached;

  /** The index in the page list of its arena region. */
  int regionIndex;

  /** Until this tick a campaign is expected to reach the page. */
  int reservedUntilTick;

  /** The page's {@link EvictionQueue} list, and its neighbours there. */
  short rank;

  @Nullable CachedPage previous;
  @Nullable CachedPage next;

  /** The read in flight that covers this page. */
  PageLoader.@Nullable Fetch fetch;

  CachedPage(int firstKey, int lastKey, int storedLength, int cardinality) {
    this.firstKey = (char) firstKey;
    this.lastKey = (char) lastKey;
    this.storedLength = (char) storedLength;
    this.cardinality = cardinality;
  }

  /** Returns the bytes that the page occupies while cached, a multiple of 8. */
  public int getCachedLength() {
    return cachedLength;
  }

  public boolean isCached() {
    return isCached;
  }

  boolean isEliasFano() {
    return cachedLength < storedLength;
  }
}
