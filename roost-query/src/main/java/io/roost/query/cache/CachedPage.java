package io.roost.query.cache;

import org.jspecify.annotations.Nullable;

/** The cache's record of one page of one version. It exists once the page has been requested. */
public final class CachedPage {
  static final long NO_LOCATION = -1;

  final char firstKey;
  final char lastKey;
  final char storedLength;
  final int cardinality;

  /** Where {@link PageArena} holds the bytes. A value is never reused for other bytes. */
  volatile long location = NO_LOCATION;

  /** The index in the page list of its arena region. */
  int regionIndex;

  /** The offset of the first container if the page is consecutive bitmaps, otherwise 0. */
  byte bitmapOffset;

  /** Written by the cache thread only. */
  volatile boolean isCached;

  /** The read in flight that covers this page. Confined to the cache thread. */
  PageLoader.@Nullable Fetch fetch;

  CachedPage(int firstKey, int lastKey, int storedLength, int cardinality) {
    this.firstKey = (char) firstKey;
    this.lastKey = (char) lastKey;
    this.storedLength = (char) storedLength;
    this.cardinality = cardinality;
  }

  /** Returns the bytes that the page occupies while cached, a multiple of 8. */
  public int getCachedLength() {
    return storedLength;
  }

  public boolean isCached() {
    return isCached;
  }
}
