package io.roost.cache.memory;

/**
 * What a {@link PageStore} knows about one page. Only the cache thread changes it, except that
 * {@link PageStore#releaseMemory} clears its location.
 */
public class StoredPage {
  /**
   * The default value of {@link #location}. Records are published without synchronization, so every
   * field that is not final must be valid at its default value.
   */
  public static final long NO_LOCATION = 0;

  public final char firstKey;
  public final char lastKey;
  public final char storedLength;
  public final int cardinality;

  /** Where the {@link PageArena} holds the bytes, as {@link Locations} encodes it. */
  volatile long location;

  /** 0 until the page has been read. Below {@link #storedLength} for the Elias-Fano form. */
  char cachedLength;

  /** The index in the page list of its arena region. */
  int regionIndex;

  private volatile boolean isCached;

  protected StoredPage(int firstKey, int lastKey, int storedLength, int cardinality) {
    this.firstKey = (char) firstKey;
    this.lastKey = (char) lastKey;
    this.storedLength = (char) storedLength;
    this.cardinality = cardinality;
  }

  /** Returns what {@link PageStore#probeAll} needs to find the page. */
  public final long getLocation() {
    return location;
  }

  /** Returns the bytes that the page occupies while cached, or 0 if it has never been read. */
  public final int getCachedLength() {
    return cachedLength;
  }

  public final void setCachedLength(int length) {
    cachedLength = (char) length;
  }

  public final boolean isCached() {
    return isCached;
  }

  public final void setCached(boolean isCached) {
    this.isCached = isCached;
  }

  public final boolean hasSameShape(StoredPage other) {
    return firstKey == other.firstKey
        && lastKey == other.lastKey
        && storedLength == other.storedLength
        && cardinality == other.cardinality;
  }

  final boolean isEliasFano() {
    return cachedLength < storedLength;
  }
}
