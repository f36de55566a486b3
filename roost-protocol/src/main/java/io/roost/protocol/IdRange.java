package io.roost.protocol;

/** The ids {@code from..to}, both inclusive. An invalid range throws {@code invalid_argument}. */
public record IdRange(long from, long to) {
  public static final IdRange ALL = new IdRange(0, Ids.MAX_ID);

  public IdRange {
    Arguments.checkRange("from", from, 0, Ids.MAX_ID);
    Arguments.checkRange("to", to, from, Ids.MAX_ID);
  }

  /** Returns the chunk key of {@code from}. */
  public int getFirstKey() {
    return (int) (from >>> 16);
  }

  /** Returns the chunk key of {@code to}. */
  public int getLastKey() {
    return (int) (to >>> 16);
  }

  /**
   * Returns the part of this range inside the chunks {@code firstKey..lastKey}, which must exist.
   */
  public IdRange clipToKeys(long firstKey, long lastKey) {
    return new IdRange(Math.max(from, firstKey << 16), Math.min(to, (lastKey << 16) | 0xFFFF));
  }

  /** Returns whether this range holds every id of the chunks {@code firstKey..lastKey}. */
  public boolean coversKeys(long firstKey, long lastKey) {
    return from <= (firstKey << 16) && to >= ((lastKey << 16) | 0xFFFF);
  }
}
